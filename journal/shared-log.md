# The shared log

**Problem.** A node's replicas sync tens of thousands of times a second between them, and a disk manages a few thousand. Each sees only a `Disk`: an ordered
map that keeps a prefix of its writes.

**One stream.** All their writes go into one block, which is written and synced while the next fills. Memory holds the keys, and where each value is.
RocksDB with its write-ahead log would do the same job, but would write each short-lived entry at least twice, and may stall the event loop that calls it. It was not measured.

**A torn tail or damage?** Cutting the log at the first bad checksum turns one flipped bit into the silent loss of all that follows.

- No block is begun until the last is synced. So a later block, anywhere, proves that the bad one had been whole: that is damage, and the log is [set aside](damage.md).
- Blocks start on 4 KiB boundaries, with a stamp made from their position and the segment's random salt. Neither a reused file's old blocks nor a client's
  bytes can pass for a later block, and a torn write cannot reach an earlier one. The padding costs 2 KiB a sync on average.
- Each segment's header says where the previous one ended, and each block says which is the oldest segment needed. A missing file is noticed.
- After 200 ms of quiet, and on closing, an empty block vouches for the last real one.

What remains: damage to the very last block of a node that died busy, a file cut short at the very end, or the loss of the newest segment, all look like an older disk.
Replication assumes that of every start anyway.

**Reclaiming.** Deleting a segment only when nothing in it lives would let one idle shard pin the whole log. When the log exceeds twice its live rows plus four
segments, a cleaner writes the oldest segment's live rows again at the end. Going strictly oldest first means that deletions never need carrying forward.

**The index.** A replica keeps up to 20,000 entries, so a node indexes about a million rows that each live for tens of seconds: the worst case for a
generational collector.

| 4 million appends over 64 logs, load 10 to 15 | In the collector | CPU for each append, sync included |
|---|---|---|
| A `TreeMap` of objects | 825 ms | 15.8 µs |
| Leaves of 128 rows, packed in arrays | 161 ms | 17.6 µs, under a profiler |

So packing bought shorter pauses and no speed. Nearly half of that CPU is the writer's, in the kernel. The profile did show a sixth of it in searching the
index for a place that is nearly always its end, so the last leaf's last rows are now tried first.
