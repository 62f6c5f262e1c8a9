# Copies that are ingested as table files

**The problem.** A repair or a move decoded each row on the source's event loop, and put it on the copier's. The copier's RocksDB then took it through a memtable, a flush and several merges.
When a zone of six nodes was lost under 1,000 transfers a second, the repair took 169 s, and 8% of requests were given up meanwhile.

## Options

| | For | Against |
|---|---|---|
| Send a checkpoint's own files, and swap the family | No work for each row. The source is frozen, so no before-image | A new protocol, with a staging area that the checker must model. The source pins files for a copier that may be dead, and a new leader starts again. It sends dead rows too |
| The source builds a file for each chunk | Compressed on the wire | The busier node does both passes. RocksDB's Java side cannot put a range's deletion into a file, and only the copier knows which rows it has to delete. A file for each chunk is 1,200 ingestions |
| Packed chunks, through the copier's write-back table | The least code | The memtable, the flush and the merges were 49 of the copier's 65 s of CPU |
| **The source packs stored bytes, and the copier builds the files** | The [protocol](table-copies.md) and its checks stay as they are | One pass over the rows on each side, and the wire carries them uncompressed |

Only the last was built. It is three methods of `Disk`, whose defaults are what the checker runs:

- **`readInBackground` gives a range as of the call.** The write-back table is sealed, and no later one is spilled until the range has been read. Reading as of some later moment would have spared that seal, but then a chunk has two positions.
- **`replace` is one write, which need not be durable before a sync.** So consecutive ones gather in a file of 64 MiB. A file is durable once it is ingested, so the family is flushed first, and later writes wait behind it.
  The position of the copied rows goes in a second file of the same ingestion. In the first, it would make each file overlap all others.
- **`isBacklogged`** makes the copier wait for its own disk. The pace stays at 32 MiB a second, which is 18 s for 15.6 million accounts.

The leader is still the source. A follower would need the leader's log to hear of its chunks, or the log could not slow writes for a copy that comes too late. What is left on the leader's loop is 2 s for such a shard.

## Numbers

Four nodes, a witness and the load shared three cores of a machine with a load average of 40 to 120, without the optimizing compiler. One replica of a shard of 15.6 million accounts was moved. Times include the command's start.

| | Before | After |
|---|---|---|
| Without load | 50 s | 24 and 23 s |
| CPU on the source's loops; on its other threads | 30 s; under 1 | 2 s; 8 |
| CPU on the copier's loops; on its other threads | 14 s; 51 | 2 s; 11 to 14, and the rest of its filter's scan |
| Under 1,000 transfers a second | 166 s | 44 and 44 s |
| The p99 of a second meanwhile | Over 1 s in most, and up to 9 s | About 50 ms in most, and up to 365 ms |
| The lost zone: its repair; requests given up | 169 s; 8% | 34 s; none |

Each figure is one run, and every audit passed. The earlier figures for the zone are from another day. The two sides' changes were not measured apart.

On a 32-core machine, from which the host stole about two, `benchmarks/transfer` gave each node two cores and offered 2,500 transfers a second. The move took **38 s, where the aim is 30**. That run was cut off before its split, its waits and its audit.
My guess is the one chunk at a time: 1,200 round trips, each through two busy loops and the source's read. Asking for the next range before a chunk is sent would overlap them, and was not tried.

## Splits stay in the log

A child's rows have to be the same on its three replicas, and its log is what makes them so. Files beside the log would need a table whose rows are not what its log committed, which is the table's model.
Packed pages inside the log would spare the loops, but the parent counts the keys that it sends, and each replica would still take 3 µs a row to store them. Neither was built.

A split of that shard took 107 s without load and 160 s with it, in 7,600 round trips of 1,024 rows. Pages of 4,096 rows took 121 s under load, but the run's p99 rose from 125 to 903 ms, with one stall of 6.5 s.
That is kept as "participant: a split's pages have up to 4,096 rows".

## What went wrong

- The test that kills a writer passed without the flush before an ingestion, twice. RocksDB flushes by itself if the memtable overlaps the file, and the scan for the new filter flushes soon after. A test that copies the folder between two files does fail without it.
- I first doubled the pace. That would have shortened the window in which `SurvivorInMidCopyTest` strikes, and the old pace is fast enough.

## Not solved

A replica that had rows first copies them to its before-image, a page at a time on its loop. An ingestion drops the table's filter of keys, which a scan builds again once the copy has ended.
