# B176. Three wrong reports of the verbs

An independent test of the operator's tools found them. No data was harmed.

**`remove` exited with 2 after it had removed the node,** if another verb held the local cluster's lock when it came to note that in `cluster.json`. `recover` would then have skipped its reconciliation.
Both now wait for the lock. The test is `BusyFolderTest`.

**`status` said "2 of 3 replicas" for ever** in a cluster of two nodes, once one had been replaced, because it counted removed nodes. It now expects as many replicas as there were founders or are nodes, whichever is more, and three at most.
So a cluster that has grown from one node and shrunk to one again is `healthy`. The test is `ClusterConfigTest.aReplacementAsksForNoMoreReplicas`.

**`add` failed after a restore** of a local cluster that had grown since the backup, because `cluster.json` still listed the later node. The procedure left the description out of the backup, and `docs/running.md` now includes it.
The reviewer saw that this avoids the fault. No code changed, and there is no test.

**Review.** An independent test found the first two correct. The wait for the lock ignores `--timeout`, and lasted two minutes in its run.
