# RocksDB under the tables

**Problem.** Every command is applied on three replicas, and writes a handful of rows: a vote, a lock that is soon deleted, an account, and the applied position.
The replicated log already makes them durable.

**One database a node, with no write-ahead log.** Each machine has a prefix. A sync is a flush, at most one a second for all of them together. A crash keeps a
prefix of whole writes because there is one column family, and memtables are flushed in order.

**A write-back buffer.** Most of those rows are overwritten within milliseconds. Each machine's writes gather in a hash map, which goes to RocksDB whole and
sorted when it is full, or before a sync, a range deletion, or a scan that would see it.

| 4 million writes of five rows, over 64 machines, load 10 to 20 | CPU for each write |
|---|---|
| Straight to RocksDB | 17.4 µs |
| Buffer of 256 rows | 9.2 µs |
| Buffer of 2,048 rows | 7.9 µs, and three times as long in the collector |

It holds 512. (Both buffered runs had insert hints on, which are now off: see [bugs-runtime.md](bugs-runtime.md).)

**Compaction.** I expected flushes to be rare, since a table syncs only every 30 to 60 s. But 64 tables do so independently, so the node flushes every second, and
levelled compaction rewrote the whole base level for every four tiny files. With a million accounts at 2,000 transfers/s, compaction took 21% of a core on each
node. Universal compaction, which merges runs of like size, took 3% (one 8 s sample each, load 32 and 79). Pausing 5 s between flushes also helped, but a
replica that has copied a snapshot waits for that sync. Universal compaction can need twice the data's size on disk for a while, and a read of an absent key
asks up to eight filters. It has not been measured at 100 million keys.

**Memory.** Indexes and filters are partitioned and charged to the block cache, so native memory is that cache (256 MiB) and three memtables (64 MiB each), however
many rows there are. The filters' partitions cost about a third of a read.

**Since then** the buffer has become an array of bytes that a background thread spills, and filters have left the cache: see [one-core.md](one-core.md). And then most of this was replaced: see [write-back.md](write-back.md).
