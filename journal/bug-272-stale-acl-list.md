# B272: `acl list` gave old users

**Found by** an independent test. With node 0 cut off, `acl list` showed a deleted user with exit code 0, and a working password could not be removed since it "does not exist".

**Cause.** Lists and checks used the node's own copy.

**Fix.** Both use a linearizable read at the directory's leader (`UserReads`). The [fence](bug-263-late-grant.md) keeps the check true until the change is made. At version 1, the node has the directory log an empty change, and then uses its own copy.

**Cost.** `ACL LIST` needs the directory.

**Test.** `RevocationTest.aNodeThatIsCutOffNeitherListsNorJudgesUsers`.
