# B270: No user could be revoked while node 0 was full

**Found by** an independent test. One team's leaked connections filled node 0, and `acl` exited with 2 though the other nodes were idle.

**Cause.** `acl` always began at the lowest node, and took its error for final. A full node answers only `PIECEWISE` commands.

**Fix.** `acl` sends `PIECEWISE ACL`, which a full node answers, and turns to the next node on any answer that is not about the request.

The fix of B327 then had every subcommand ask `PIECEWISE CONFIG` first, which used up the one command that a full node answers. The test caught that, and a full node now answers an operator both.

**Cost.** `acl` needs at least one node of its own release.

**Test.** `AclVerbTest.aUserIsRevokedThoughItsConnectionsFillEveryNode`.
