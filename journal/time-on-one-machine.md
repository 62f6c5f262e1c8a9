# Where the time goes on one machine

This follows [pinning](pinning.md), [the loop](unloading-the-loop.md), [thin rows](thin-rows.md) and [warm tables](warm-tables.md). [The run on 768 machines](where-the-time-goes.md) was not repeated.

**40,000 a second still misses the limits over ten minutes, in three runs of three.** The median second has a p99 of 30 to 33 ms, and over a third of the machine is idle. But slow syncs start stalls of seconds.

## The runs

12 nodes, 256 shards and 100 million accounts on a 32-core EPYC, from a new start. Every audit passed.

```
./piecewise up --dir D --nodes 12 --shards 256 --load-ledger 100000000
./piecewise bench --dir D --accounts 100000000 --loaded --warm-up 60s --time T --rate 41500
```

| Commit; time | p50, ms | p99, ms | CPU for a commit, µs | Windows of 10 s within the limit | Stolen cores |
|---|---|---|---|---|---|
| c8f9d869; 60 s | 899; 2,495; 24 | 12,575; no answer; 665 | 548; 598; 581 | 0; 0; 0 of 6 | 2.2; 0.1; 0 |
| a0902ea44, in turn with that | 39; 20; 27 | 2,886; 71; 3,639 | 559; 568; 583 | 0; 2; 0 of 6 | 0.7; 0; 0 |
| 63457fda9; 600 s | 21; 15; 15 | 3,217; 341; 191 | 445; 400; 406 | 14; 45; 40 of 60 | 0.9; 0; 0 |
| **6c2fa450d; 600 s** | **13; 12; 12** | **803; 682; 578** | **462; 451; 447** | **44; 44; 43 of 60** | 0; 0; 0 |
| e1c0aaf0d with a larger young generation; 108 s | 14; 13 | 45; 35 | 417; 408 | 9; 11 of 11 | 0; 0 |

Only the first two rows were run in turn. The first run of 63457fda9 left 1,520 requests unanswered. **Its two calm runs had a lower p99 than any of 6c2fa450d,** and took less CPU. They were on another day's host, and their syncs were not timed, so we cannot say whether the code or the host is why.

6c2fa450d ran on a Zen 3, committed 40,300 a second, and answered every request. Its p99.9 was 2,351, 2,267 and 2,163 ms, and its longest wait 7.1 s.
A [sampler](stall-timeline.md#the-measurement) ran beside the last two rows, and one added line of the load generator printed its start. The last row also took several settings in turn. Its second run kept every limit.

**Three nodes with 16 shards** kept every limit at the same rate in three runs of 20 s, on a million accounts. That is 6c2fa450d on a Zen 3 with no stolen time. The p50 was 9 ms, the p99 28, 26 and 26 ms, and a commit took 251, 264 and 241 µs. They were not run for ten minutes.

## The table

For the three runs of 6c2fa450d. The limits are estimates from counts of steps, packets and bytes, for rounds of 1 ms.

| | Measured | The limit | 63457fda9 |
|---|---|---|---|
| CPU for a commit, µs | 453 | About 125, which a prototype without this product's features takes | 403 |
| Workers; loops | 198; 163 | | 176; 141 |
| Merges, flushes and spills; the log | 56; 27 | | 49; 25 |
| Bytes that the device takes for a commit | 7,300 | About 2,500 | 7,200 |
| The machine, with the load: in user code, in the kernel, in interrupts, idle, % | 44, 11, 4, 37 | | 40 idle |
| Threads that wait for a core, on average: workers; the log's writers; loops | 2.3; 1.4; 0.7 | | |
| The typical request, ms | 12 | About 6 in the simulator, with the same rounds | 15 |
| The slowest 1% of the median second, ms | 30 to 33 | About 11 there | |
| The slowest 1% of the run, ms | 578 to 803 | | 191 and 341 |
| A sync beside the load, ms: median; slowest 1%; longest | 0.8; 13 to 18; 128 to 236 | | |

**The last were last because of slow syncs, and the backlogs that follow them.** The worst came in the sixth and seventh minutes, beside the largest merges. [The timeline](stall-timeline.md#ten-minutes) has the evidence.

## What each change gained

| Change | Gain by itself | How we know |
|---|---|---|
| [A young generation of 512 MiB](young-generation.md) | A quarter as many pauses. Roughly 5 ms off the calm p99 | Separate runs |
| [A loop writes as soon as its workers end](shorter-hops.md) | 3 to 6 ms off the calm p99, for 6 to 10% more time in loops and workers | In turn within three clusters. It lost in whole runs on a busy host |
| [Only loops and workers are pinned](stall-timeline.md#settings-tried-in-turn) | From 6 ms off to 2 ms more | In turn within four clusters, beside short time slices |
| Admission that slow syncs do not narrow, in a late draft | After 3 s of slow syncs the backlog was gone in 2.0, 2.5 and 0.5 s, against 3.0 and 2.5 | In turn, on a million accounts, with no audit |

When all nodes paused for 1 s at 41,500 a second, the stalls were 2,206, 2,227 and 1,880 ms, and the p99 was back in 2.6, 2.4 and 2.0 s. That is one run of e1c0aaf0d with the larger young generation, on a million accounts.

## What stands in the way, and what to try

1. **Tell the device's part from ours.** Run ten minutes with the data in memory, and again with only the tables there.
2. **Spread the large merges,** or run one at a time in each node, and free their files slowly. A trial must last past the seventh minute.
3. **Write less.** A commit's bytes are three times the limit, and the host's write-back probably grows with them.
4. **A backlog still feeds itself** once clients resend.

Not measured: what thin rows, copysets and pinning as a whole each gain; a leader's death at this rate, whose one run the host spoiled; what expiry and histories cost on a quiet machine.
The benchmark's host took 2 to 13 cores in several runs, and those miss the limits with any code. Compare only runs with no stolen time.
