# B298: the Java client's `keys` lost the cluster

**Found by** an independent test. The nodes were replaced one by one. Payments went on, but `keys` then failed with `Connection refused` for good.

**The cause.** Scans had their own list of nodes, and each list was renewed only by its own requests. So a client that was idle would have lost the cluster for its payments too.

**The fix.** There is one list, with two connections for each node. A timer renews it every 2 s, and dials broken connections again.

**What it costs.** One `NODES` every 2 s from each client, even an idle one.

**Test.** `JavaClientTest.anIdleClientLearnsOfNewNodesForItsScansToo`.
