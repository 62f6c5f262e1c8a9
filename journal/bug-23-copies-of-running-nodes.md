# B23. Copies of running nodes' folders start with half a transaction

**State: fixed for copied files, and open for disks that go back in place.** An independent review found it at faa236d.

**How it showed.** The folders of six running nodes were copied one after the other, and a transfer committed in between. Started together, the copies were `healthy`, and
balances of 100 and 100 had become 100 and 130.

**Cause.** Each shard's replicas agree with each other, so to each group this looks like a power cut. Nothing notices that one folder depends on a write that another lacks.

**The partial fix.** A node now [knows a copied folder](bug-24-replaced-processes.md), and a shard with a majority of them waits for `recover`, which [lists what is half applied](bug-27-recover-does-not-list.md).
`RestoreTest.copiesOfMostFoldersServeOnlyOnAnOperatorsWord` shows it.

**What remains.** Snapshots of the disks themselves, taken at different moments and all put back. `known-issues/run B23` runs [copies-of-running-nodes.py](../known-issues/scripts/copies-of-running-nodes.py) in that way, and is expected to fail.

**The fix left to try.** Let a vote carry the position at which it is durable, and the write that commits an attempt cite the other shards' positions. After a restart of all, the nodes exchange what their logs cite, and that becomes a floor.
A vector of each node's syncs on every frame would do the same, but grows with the cluster.

**Review.** An independent review reran the script with copied files: no shard serves. It saw the test fail when every folder has the same place.
