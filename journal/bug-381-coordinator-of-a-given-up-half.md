# B381: a coordinator beside a given-up half kept its lease

**Found by** an independent test of [leases without a witness](bug-238-given-up-majority.md). Two of four holders were given up, and refused. A node without shards on their side went on confirming writes.

**Cause.** A lease took half of the peers. With the node itself that is a majority of the holders, but only if it is one.

**Fix.** A node that holds no replicas needs more than half. So it stops when the holders do, which is the only cost.

**Test.** `NodeLeaseTest.aNodeThatHoldsNoReplicasNeedsMoreThanHalf`.
