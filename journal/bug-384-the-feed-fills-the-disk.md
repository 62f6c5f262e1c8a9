# B384 and B385: The feed filled a disk, and the node stopped or exited

**Found by** an independent test, with no fault. It overwrote 225 MB of keys with the feed on, on a disk of 1,500 MB. The node stopped for its disk up to six times in 50 s (B385). In four runs of eight its process exited (B384).

**Causes.** `FeedDiskGuard` acted below a tenth of the disk. But a merge needs room for a second copy of its replica, and a failed one had freed that room before the guard looked.
RocksDB then refused the compaction of `SpaceReclaimer` with a status that Java calls `Undefined`, and `DiskFault` took that for a bug. We take it for `CompactionTooLarge`.

**Fix.** The guard also keeps room for the two largest replicas, less what running merges have written, on the tables' own volume. An unnamed status is a fault of the disk, so the node comes back by itself.

**What failed.** With room for the merges alone, the node still stopped once in each of two runs, since 300 MB arrived before a merge had ended. The guard now keeps half as much again, and the next run had no stop in 1,250 MB.

**Cost.** Cursors expire sooner on a small disk: with one shard, once its table has about a third of it.

**Tests.** Two cases of `SpaceReclaimerTest`. No test of the suite fills a disk under the feed.
