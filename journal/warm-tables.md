# Tables that are warm before they serve

## The problem

On 100 million accounts, the first 210 s of a load were a cold phase, in which most collapses began (B300). A leader's filter of keys and its [cache of rows](row-cache.md) were both built by scans,
and only once reads had missed. The scans took 40 of a commit's 570 µs, and the reads that reached RocksDB meanwhile about 30 more. A follower had neither, so a new leader began cold too.

**Method.** Three real nodes on four cores of a machine with a load near 100, with 64 shards and 8 or 24 million accounts on each node, at 3,000 or 4,000 transfers a second. Each figure is one run.
Such a cluster is near overload, so its waits say nothing, and its microseconds are about one and a half times those of a quiet machine.

## The filter

| Option | Result | Verdict |
|---|---|---|
| Delete filter, cache and scanner, and leave it all to RocksDB | Nothing is ever cold. But reads of RocksDB took **93 of 700 µs** for good, against 16 with a filter and a cache that was partly filled. That run was overloaded, so copies added look-ups | No. Kept as "tables: read through RocksDB's own filters and cache, with no scan to fill others" |
| A cheaper call | With the processor's caches emptied, an absent key takes 8 µs and a present one 18, through `get`, `keyMayExist`, `keyExists` and direct buffers alike | No |
| Save all filters when the store closes | Built, and of no use: a node never closes its store, even in an orderly stop. Nor would it help after a crash | No |
| A log of each spill's hashes, inside the table | It still needs scans, for old folders and to shed deleted keys | Not built |
| **Every replica keeps its filter, and stores it with the list of the table files that it covers** | A start scans only newer files | Chosen |

My first guess was that RocksDB's own filters would do, since a benchmark of single reads put the loss at 20 µs. In a real node each read asks five to seven runs, and each run's range deletions, with cold code.

**Why a stored filter cannot be wrong.** A filter that lacks a key makes a payment run twice. So its file claims only that it has the keys which certain table files put, and names each by its size and checksum.
That stays true when the folder is copied, salvaged or taken back. It is also why a scan reads the files one by one, and not through the family: that would hide a key whose deletion a crash may yet undo.

**Growth.** A filter that was rebuilt whenever it filled would have had all 64 replicas of a node scan at once. So it adds a layer as large as all before it, and is rebuilt at the fifth.
Each layer lets up to 2% of absent keys pass. Filters may take a tenth of the heap, which is 160 million keys at the default, and a quarter of that is kept for tables that are being read. Three replicas of 15.6 million keys take 70 MB.

## The cache

A follower cannot have one: the benchmark's node holds 1.4 GB of accounts. A new leader therefore still reads its cold accounts from RocksDB for a while, but no new id.

| Change | Its own gain |
|---|---|
| The stored filter alone | The scanner was still busy for the whole 140 s, at 125 µs a commit. The cache was the larger half |
| Rows go in 32 at a time, after their buckets have been loaded together | 1.3 and 1.5 µs a row, against 1.6 and 2.0, on a noisy machine |
| A fill under load begins after a quarter as many reads | Not timed |
| **A leader on an idle node fills at once, at full speed, and `up` waits for that after a load** | The scanner took 8 µs in the first 30 s, and 1 in the next |

Under load a scan still takes only a sixth of a core, since full speed there took 7 to 8 of 32 cores and collapsed the cluster.
Two shards of 15.6 million keys on three nodes had filters of 23 MB each. A node that was killed under load took under half a second of scanning in the first 10 s after its return, no process passed 2 GiB, and the audit passed.
The price is a longer founding, by a scan of every table and another of those that the node leads, and an idle leader keeps its cache's memory.

On a quiet 32-core EPYC with 100 million accounts, the scanner took under 1 µs a commit in three runs of ten minutes from a new start (63457fda9), and `up` took 44 to 65 s in place of 38.
Those runs still missed the limits, with a p99 of 3,217, 341 and 191 ms, so the cold phase was not the only cause of stalls.

## More files than may be open (B517)

RocksDB kept 1,200 files of 12 MiB open, each with its whole filter and index, and beyond 14 GiB read those again for single rows. Files are now cut at 64 MiB. Their filters and indexes are in pieces in the block cache,
so memory no longer limits how many are open. That limit is half of the descriptors beyond 14,096, or 1,200 if that is more: about 75 GiB at least, and 1.5 TiB under the shipped unit.
With 2,400 small files and a limit of 20,000 descriptors, a random read took 14 KiB and 53 µs before, and 1.6 KiB and 25 µs after.
Pieces cost 3 µs a read in the LRU cache, and under 1 in the clock cache, which is now used. Files from earlier releases keep their whole filters until they are merged.

## Write stalls

Flushes and merges shared a fixed 64 MiB a second, and RocksDB stalls every family for one that is behind. The limit is now eight times what the tables were given lately, if that is more.

| 100 MiB a second of 64 KiB values into eight tables, for 45 s | Taken | Time congested | Longest | RocksDB stopped writes |
|---|---|---|---|---|
| Fixed | 57 MiB/s | 32 s | 8.5 s | 16 times |
| Following the writes | 100 MiB/s | 0 | 0 | Never |

RocksDB's own tuning rises by a twentieth at a time, and rises for any long merge, which the log's syncs would feel; it was not run. Blob files would cut the merges, but the scrub and the salvage know only table files.
A writer that outruns the device itself still slows every table of its node.
