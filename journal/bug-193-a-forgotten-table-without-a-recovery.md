# B193. A new child met the table of a forgotten one, where no recovery had been needed

**How it showed.** Every node's log went back in place to before a split, and only the child's table had been saved. The cluster came up `healthy` by itself. The next split got the same id and never ended, and `recover` then kept the old table. Of 500 later writes, 252 were lost.
An independent test of [B186's fix](bug-186-splits-made-again-with-other-children.md) found it.

**Cause.** Ids were drawn by lot only after a recovery.

**Fix.** A host tells the directory of each table that it has and its topology lacks, and the directory draws another id. A second independent test broke that with a new leader that had not yet heard the host, so a split now waits until each of its founders has reported.

**Tests.** `RestoreTest.aNewChildNeverMeetsTheTableOfAForgottenOne` and `ForemanTest.aNewLeaderFoundsNoChildOnANodeThatItHasNotHeard`. Both scripts now end with all 500 keys.

**Cost.** Such a child has an id of ten digits. A split may wait for up to five seconds after the directory has had an election.
