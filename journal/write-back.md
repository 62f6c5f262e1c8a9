# What RocksDB costs, and what a write-back table saves

**Problem.** At 40,000 transfers a second the whole system has about 450 µs of CPU for each, and storage may take 80. A transfer changes about nineteen rows on each of
three replicas, of which only four are worth keeping: two balances, a journal entry and an id. The rest are votes, locks and the applied position.

**How it was measured.** `TableBenchmark` drives one node's store with rows of the real shapes: 64 replicas, 25 million accounts, a third of them reading. It runs 300 s of
the target load in 100 s. The figures are for a whole transfer (three replicas, reads, flushes and merges), and include making the rows. The three designs ran side by side, once for each
cell, on otherwise idle 6-core EPYC virtual machines.

| CPU µs · bytes written | Straight to RocksDB (e39eabe) | [Before](table-storage.md): a 256 KiB buffer, one column family | **A write-back table for each replica** |
|---|---|---|---|
| The ledger, on two machines | 186 · 747, and 192 · 751 | 114 · 3,890, and 118 · 3,876 | **57 · 690, and 59 · 696** |
| Uniform keys | 212 · 937 | 133 · 3,785 | **75 · 886** |
| Only two counters | 108 · 177 | 68 · 1,701 | **34 · 163** |
| 64 KiB in one transfer of 200 | 165 · 3,043 | 113 · 6,072 | **69 · 2,960** |
| Calls over 1 ms on the ledger, of 22 million | 130 and 159 | 420 and 443 | 285 and 228 |

The first column has this design's column families and compression, and four times its memtables. So **the table saves CPU, and hardly any bytes**: a memtable also drops what is
overwritten. What it spares is the skip list, which took 60% of the straight design's samples. The slow calls include the collector's pauses, and were not told apart from them.
On the development machine, with a load of 45 to 55, the last two columns took 198 to 210 µs and 99 to 117 µs on the ledger. In a real cluster at about 25,000 a second, storage was
17% of a node's samples, and reads alone 11.5%: more than this benchmark says, since there it shares the processor's caches.

## The design

- **A hash table that lasts from one save to the next**, 30 to 60 s (`Pending`). A row is overwritten in place, so locks and hot balances take no new memory. It is also the leader's cache of hot rows.
  Then it is sorted, and RocksDB gets each surviving row once. All of a node's tables are meant to take 256 MiB; their arrays are reused, and so never become garbage.
- **A column family for each replica.** That is what saves the bytes. With one family, any replica's save flushed all 64, so there were tiny files every second, and merges of the whole
  node that needed its size again in spare disk. Now a save writes one replica's minute, and a merge is a 64th of the node. Families merge at 5, 6 or 7 runs, or all would do so at once.
- **LZ4 everywhere**, for the disk's sake. Files are written at 64 MB/s at most, 256 KiB at a time. The scrub reads at an even 2 MiB/s, not at 8 for a fifth of the time.
  What these do for the log's syncs was not measured apart.

## Smaller decisions

| | CPU µs | Bytes | |
|---|---|---|---|
| As chosen | 52.7 | 691 | |
| Votes kept for 76 s, not 20 | 57.7 | 783 | I had expected far more: they are three of seven rows, but short, in order, and dropped at their first merge. Most now [die in the table](forgetting.md), so they get no store of their own |
| Filters in pieces, in the block cache (fe381d3) | 61.2 | 688 | 124 against 99 µs on the busy machine. It bounds memory exactly, and was my first choice |

**Memory is bounded by open files instead.** An open file keeps its filter and index, 1.5 bytes a row. Merged files are cut at 12 MiB and at most 1,200 are open, which is about a gigabyte.
A follower's files are the first to be closed. Beyond some 40 GB a node (calculated), reads would keep opening files. A [loaded](loading.md) file is not cut until its first merge.

**A fresh id is still looked up**, as is its journal key: they are most of the reads that reach RocksDB. Only the client knows that an id is new, and exactly-once cannot take its word.
A cache of decoded rows in the participant was not built.

**The sweep of old ids** would have done a generation's work in a third of it, on all shards at once. Its pause is now 250 ms, not 100 (calculated; it first runs after 75 minutes).

## Not solved

A read that missed the page cache held up its event loop, [until later](cheaper-storage.md#cold-reads). No run has had data larger than memory. The storage threads are deleted, since they cost every read two changes of core.

Merging costs more as the data grows. A simulated hour of the ledger, on the busy machine, went from 809 to 1,699 bytes a transfer, and from 105 to 153 µs. The node's tables grew by 500 MB in ten minutes,
to 3.8 GB, so twelve would take 45 GB. Its resident memory rose by 150 MB.
