# B336: an idle Java client lost the cluster

**Found by** an independent test. Every node was replaced while the client made no call, and its next payment ended `Unknown`.

**The cause and the fix** are those of [B298](bug-298-keys-loses-the-cluster.md): the list of nodes was renewed only by requests, and a timer now does that.

**Test.** `JavaClientTest.anIdleClientLearnsOfNewNodesForItsScansToo`.
