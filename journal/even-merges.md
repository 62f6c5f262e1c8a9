# Fewer merges, at different times

**Problem.** [The worst stalls](stall-timeline.md#ten-minutes) of every run of ten minutes lay between 300 and 410 s, while merges took 3 to 8 cores.

**Cause.** On real processes a loaded shard has 10.2 MB, and grows by 28 KB a second. So every shard has doubled after about 360 s, and that was when each was merged whole.
The limits of 5, 6 or 7 runs spread that only over a few saves. It comes again at each later doubling.

**Now** a family is merged at 8 to 14 runs, and whole at 100 to 200% of growth. Its limits follow from its place among its node's families, so they lie evenly on each node.

## Each change

`TableBenchmark FOLDER ledger 660 8 27 30` replays one node's 64 replicas eight times as fast, and lets the merges finish before each report. The limit on RocksDB's writes was raised eightfold too.
Its shards begin with 8.6 MB. Each row is one run on three cores of a busy Xeon. The figures are the merges' own, for a transfer on all three replicas. At 41,500 a second, 24 µs is one core.

| | Mean, µs | Mean, bytes | Worst 30 s, µs | Windows of 30 s over 40 µs |
|---|---|---|---|---|
| **660 s, saves 27 s apart.** Before | 17.2 | 1,022 | 54 | 4 |
| Only 100 to 200% | 18.2 | 1,082 | 49 | 2 |
| Only 8 to 14 runs | 13.4 | 723 | 53 | 1 |
| **Both** | **13.3** | **718** | **43** | **1** |
| Both, and no merge by size takes all runs | 13.6 | 786 | 49 | 2 |
| **660 s, saves 13 s apart.** Before | 22.1 | 1,387 | 110 | 2 |
| **Both** | **17.4** | **1,023** | **55** | 2 |
| Both, and no merge by size takes all runs | 17.7 | 1,082 | 41 | 1 |
| **1,800 s, saves 13 s apart.** Before | 26.1 | 1,809 | 131 | 6 |
| **Both** | **19.6** | **1,241** | **45** | 3 |

So merges write 26 to 31% less. The peak falls most with frequent saves, which a shorter log brings. One whole merge is about 5 µs of a window, so single windows are noisy.
All of the tables' CPU, with the reads, went from 52.4 to 49.3, from 59.5 to 56.4, and from 59.0 to 54.5 µs.

A fast writer is no worse off. At 100 MiB a second of 64 KiB values into eight tables, for 45 s, neither version was ever congested. They wrote 8.5 GB before and 6.4 after, and both ended with 1.7 GiB.

**Costs.** A family has about six runs where it had four (calculated), so a scan, and a read that misses the node's own filter and cache, look at more files. Reads from a cold device were not measured.
A shard whose keys are all overwritten may grow to three times its size before it is merged, and not twice. Over many shards that is less than twice, since they no longer peak together.

## Not shipped

What is marked "calculated" comes from a script that copies RocksDB's choice of runs.

| Option | Why |
|---|---|
| One merge at a time in a node | RocksDB does that already, until a family is three runs over its limit |
| A limit of 16 MiB a second on writes in place of 64, and files freed 2 MiB at a time | No gain has been shown. Flushes share that limit, and slower saves lengthen the log. Kept as "runtime: variants of the compactions' triggers, pace and deletions, behind properties" |
| No merge by size takes all runs (`max_merge_width`) | See above: it only moves the peak |
| 100 to 300% | A tenth less work in the first ten minutes and 3% over two hours (calculated), for much more stale data |
| A low limit on runs, with `max_read_amp` at 16 and merges of at least 4 to 10 runs | As good over two hours, and a fifth worse in the first ten minutes (calculated) |
| Merging only runs of like size | Up to fifty times the work after four hours (calculated), since the limit on runs then forces merges of a large run with a tiny one |
| Levelled compaction | [Tried earlier](table-storage.md) |

## Wrong guesses

- That spreading the percentage would be enough. RocksDB also merges a run as soon as the newer ones are as large, whatever the percentage. That takes in the oldest run at the first merge after it has doubled, so it is the higher limits on runs that do most of the spreading.
- The first replays showed a peak of only 36 to 40 µs. That was all that one thread could do against the fast clock.

**Test.** In `RocksOptionsTest`, 14 families grow alike. At most 2 are merged whole after one save. Before, all 14 were.
