# B276: A plain `up` went back to a replaced secret

**Found by** an independent test. After `up --secret-file NEW`, `down` and a plain `up`, the old token was the operator's again.

**Cause.** The drawn secret stayed in the cluster's folder.

**Fix.** `up` deletes it when it starts a stopped cluster with another. A later plain `up` draws a new one. While nodes run, `up` deletes nothing, and refuses a secret that is not theirs.

**Cost.** None.

**Test.** `FailClosedTest.aReplacedSecretIsGoneButNotByAMistakeWhileNodesRun`.
