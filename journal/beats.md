# Beats, stages, and what did not help

Beats and stages have since been replaced by [rounds](rounds.md).

**Problem.** At 20,000 uniform transfers a second a commit cost about 1,100 µs of CPU, and the floor allows 800. The profile had no peak. Timing each handler showed some 70 steps for a
transfer, of 3 to 10 µs each, 80 KB of allocation, and four reads of RocksDB at 24 µs. All figures below are **single runs** of 8 to 50 s, on 12 processes and a quiet 32-core machine unless said.
Its host was at times short of CPU, and the p99 of two like runs differed twofold, so only large differences mean anything.

## Kept

- **The network's thread works in beats** of up to 1 ms (`net/Pace`), and sleeps between them where nothing wakes it. A peer costs one write and one read a beat. It replaces the pacing of lanes, which was
  never shown to help; the two were not run side by side. Beats of 2 ms, with syncs 2 ms apart, cut that thread from 133 to 102 µs a commit and raised the median from 15 to 20 ms. The p99 fell from 54 to 39 ms
  at 26,000 a second, and rose from 72 to 856 at 34,000. Beats of 0.5 ms took 2 ms off the median, nothing off the p99, and cost 8% more CPU.
- **Arrivals go in stages** (`Stages`): those of one kind together, so that a handler's code is fetched once. Side by side on a busy machine, twice: 492 and 498 µs on the event loops, against 530 and 517.
- **A heap that is touched beforehand**, under G1.

## Lost

| Option | Result |
|---|---|
| A busy shard's writes linger up to 4 ms, to fill its batches (b2b02eb, removed in 1a2e2a0) | I had reckoned on a fifth of the loops' time. Alternating on one cluster: 1,077, 1,060 and 1,072 µs with it at 17,000 a second, 1,139 and 1,045 without; 724 and 771 with it at 30,000, 713 and 725 without. A usual shard gets too few requests to fill anything |
| The parallel collector (b2b02eb, removed in 77c1ff1) | Its pauses looked a fifth of G1's, until G1 got a touched heap too: then the longest were 30 and 41 ms, and CPU 884 and 899 µs. It also has full collections, which would set off elections |
| ZGC | 909 µs against 771, and it fell behind at 26,000 |
| Letting the compiler bet on branches | Perhaps a tenth cheaper, but it recompiled as the load rose, and the p99 went to 451 ms at 26,000 |
| One event loop a node | 393 µs on the loops against 564, and a p99 of 292 ms against 32. The busiest loop saturates |
| Pinning the loops to cores | No cheaper. Twice the cluster collapsed when they were pinned under load, and I did not find out why |
| Log files written beforehand, or with direct I/O | Twelve writers alone, on another machine: a median sync of 1.2 ms as now, 0.8 ms with either. Not built, since files are reused once the log is first cut |

The last five were flags or scratch programs, and have no commits.

## Where a commit's CPU goes

At 28,000 a second, Zipf 0.99 and a million accounts, by the threads' own clocks: event loops 439 µs, the network 120, the log's writer 62, writing tables 33, compiler and collector 15; and about 45 in the load generator.
Of the loops' samples, the participant has about a fifth, the codec a sixth, the disks a seventh, the kernel an eighth, and the lane, the coordinator and replication 6 to 9% each. A hundred million accounts added about 130 µs to the loops.
The nodes use about 20 cores at any rate from 17,000 to 34,000, and committed about 40,700 a second when swamped. So that is the limit of this design on 32 cores, with no slack.

## Wrong guesses

- **That the tail was CPU, and then that it was hot keys.** With uniform keys at 10,000 a second the p99 was still 48 ms, on a median of 9. In one pair of runs on the ledger, making each sync *slower* halved it: see [speed.md](speed.md).
  A run with syncs 2 ms apart had shown as much two hours earlier, and I credited the beat.
- That fuller turns would be cheaper turns. Doubling the beat left the loops' cost where it was.
