# B265: A restarted node let in clients with no login

**Found by** an independent test. The node was down while the first users were set and `default` was turned off. For a moment after its start, anybody read and wrote.

**Cause.** `AccessControl.learn` took a disk without users for proof that the cluster was open.

**Fix.** That exception is gone. Every node refuses data commands until its topology is known to be no older than its start. A node learns its users before it reports that it has recovered, so `up` does not return too early.

**Cost.** A starting node of an open cluster also answers `-REFUSED`, to `INFO` too, until it has heard from the directory or the witness.

**Test.** `FailClosedTest.aNodeThatMissedTheFirstUsersLetsNobodyIn`.
