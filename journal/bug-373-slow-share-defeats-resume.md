# B373: a slow share and one stopped node refused everything

**Found by** an independent test. Each open on the share took 0.6 s, and one node of three was stopped. Every read was refused, also after `resume`, which said that every shard served.

**Cause.** `LeaseRenewer` began a read each second, whether or not the last had ended. The reads queued, and each was 20 s old when it ended, so none gave a lease. Yet each made `NodeLease` forget whom it awaited, and whom `resume` had excused.

**Fix.** One read runs at a time. One that takes a second or more still renews the lease, but undoes no `resume`. Once such reads have let the lease run out, the witness counts as out of reach for `status` and `resume`, until a quick read. No cost is known.

**What failed.** At first only a read of over 1.5 s counted as slow. Reads of 1.2 s and 2.4 s then took turns, a fifth of the requests were refused, and `resume` found no node waiting.

**Tests.** `WitnessPollerTest.readsDoNotQueueUpAtASlowWitness` and `NodeLeaseTest.aSlowWitnessNeitherHidesTheWaitNorUndoesResume`.
