# B373: a slow share and one stopped node refused everything

**Found by** an independent test. Each open on the share took 0.6 s, and one node of three was stopped. Every read was refused, also after `resume`, which said that every shard served.

**Cause.** `LeaseRenewer` began a read each second, whether or not the last had ended. The reads queued, and each was 20 s old when it ended, so none gave a lease. Yet each made `NodeLease` forget whom it awaited, and whom `resume` had excused.

**Fix.** One read runs at a time. One that takes half of a lease or more still renews it, but cannot keep it unbroken, so the witness then counts as out of reach for `status` and `resume`. No cost is known.

**Tests.** `WitnessPollerTest.readsDoNotQueueUpAtASlowWitness` and `NodeLeaseTest.aSlowWitnessNeitherHidesTheWaitNorUndoesResume`.
