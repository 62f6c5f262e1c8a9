# Unloading the loop

**Problem.** Every ladder of c8f9d869 ended with the busiest loop 75 to 84% full, its workers at 30 to 46%, and cores idle. Of a commit's 537 µs, 230 went on sockets, the codec, dispatch, sleeps and frames.

**The largest gain came from the order of a turn, and not from cheaper steps.** The loop was full of its workers' work. The profile has no peak: nearly every line in it is the first touch of something since the last round.

## How changes were compared

Two runs on a shared machine differ by 30%. So the nodes of **one cluster** ran different builds or options at the same time, under uniform keys, and their threads' times were compared.
Two nodes with the same build then differed by 0.7 and 1.2%. That shows CPU, and not waits.

## The loop took its workers' queues back

A loop lent a queue, ran its own, and took the first back if the worker had not begun. That was meant for crowded processors. But the loop's own queue can end sooner than a sleeping virtual processor wakes.
The loop then did the worker's half a millisecond itself, with its sockets unread, and pulled the shards' data into its own cache.

Twelve pinned nodes on a 32-core EPYC, with 256 shards, a million accounts at Zipf 0.99, and 46,000 transfers a second. One cluster, with the setting changed every 4 s. **Each line is one step.**

| The loop | Round, ms | p50 / p99, ms | µs a commit | Of loops | Of workers | Busiest loop | Cores stolen |
|---|---|---|---|---|---|---|---|
| As before | 0.7 | 18 / 54 | 413 | 178 | 162 | 69% | 0.4 |
| With no longer rounds on full processors | 0.7 | 19 / 54; 25 / 73 | 408; 420 | 174; 185 | 153; 149 | 70%; 73% | 0.3; 2.2 |
| As before | 0.4 | 19 / 47; 44 / 236 | 452; 495 | 207; 216 | 154; 167 | 81% | 2.1; 0.5 |
| As before | 1.1 | 25 / 82; 27 / 116 | 397; 389 | 166; 150 | 141; 143 | 65%; 61% | 2.4; 0.2 |
| Polls again after its sleep, before it writes | 0.7 | 27 / 86 | 443 | 187 | 143 | 75% | 1.7 |
| Never takes a queue back | 0.7 | 25 / 62 | 415 | 143 | 187 | 55% | 2.3 |
| **Both** | **0.7** | **20 / 57** | **373** | **137** | 168 | **53%** | 0.2 |
| Both | 1.1 | 24 / 74; 35 / 95 | 356; 326 | 118; 110 | 157; 154 | 46%; 48% | 0.1; 0.2 |

Leaving the queues alone is what unloads the loop. At 40,000 a second, while the host stole over eight cores, it also took the busiest loop from 61 and 64% to 48 and 52%.
The second poll by itself gains nothing that these steps show. It stays since the pair was cheapest, probably because that form does not wake a late worker twice in a round. It should also save the coordinator's messages half a round, which was not seen in the waits.
A loop still takes a queue back when a thread is 80% likely to find every processor busy. Three nodes on five cores, with one node changed: its loop took 182 µs against 205 and 209, and its loop and workers 396 against 409 and 415.

Longer rounds are cheaper, and cost too much of the p99.

## Cheaper messages

Three nodes at 6,000 transfers a second, one of them changed: **414 µs on loops and workers, against 429 and 432.** The shares below are from the profiles of that run, and each is within about 0.3 points.

| Change | Share of loops and workers, before and after |
|---|---|
| Messages are encoded in place into reused arrays. Workers no longer touch Netty's buffers, and a frame takes one as it leaves | Adding, merging and flushing: 8.0%, 7.2% |
| Names that are numbers are decoded to shared strings, byte strings are read directly, and a record's code is found in one step | Decoding: 4.5%, 3.7%. Encoding of rows did not gain |
| A machine is found by its name, and then by the identity of its interface | 2.8%, 2.0% |
| Raft lists its members without a stream | It was 0.9% of an earlier profile. Raft as a whole did not change measurably |

| Not built | Why |
|---|---|
| One message for each pair of nodes and round | There is one frame and one write already. Handlers that take batches would change the models |
| Numbers for addresses on the wire | Decoding references is 0.4% with shared names, and the format could stay |
| One reading of the clock in a turn | All readings are 0.8%. After a pause, the rest of a turn would judge deadlines and leases by a stale time |
| Cheaper metrics; a wheel for timers | 2.2%, in a dozen places; 0.3% |
| Writing past Netty's pipeline | Of 5.5% in writes, 5.1 is the system call |
| Fewer acknowledgements | Both ends of a link use one connection. On eight quiet nodes 22% of segments had no data, and the count of packets at 40,000 a second leaves room for few |
| Less allocation | The largest site is the copy of an arriving frame, with 7%. Most others have under 1% |
| The coordinator on a worker | The front door reads its state on the loop's thread. Each request would also wait for two more rounds |

## The JVM's options

Twelve nodes at 40,000 uniform transfers a second, two nodes for each option. The figures are µs on loops and workers. The host stole 8 to 14 cores in the first run and 2 in the second, so compare only within one.

| First run | | Second run | | Pauses: number, median ms |
|---|---|---|---|---|
| As it is | 289, 291 | As it is | 400, 406 | 34, 5.1 |
| The compiler may bet on branches | 255, 275 | A young generation of 48 MiB | 393, 393, and 7 more in the collector | 96, 4.2 |
| The usual inlining | 270, 283 | Promoting at once | 391, 402 | 33, 4.9 |
| Larger compiled methods are inlined | 282, 294 | Prefetching by a watermark | 412, 405 | |
| The parallel collector | 284, 266 | No compact headers | 405, 392 | 38, 4.5 |
| A young generation of 384 MiB | 294, 270, with a third as many pauses of the same length | Deeper inlining | 397, 403 | |

**Betting stays off, even with admission by credit.** It would save 5 to 9% of the time of loops and workers. Three nodes on five cores of a busy machine were all paused for 1 s, in one run for each cell:

| Stall, s | As it is | With bets |
|---|---|---|
| 64 shards and no warm-up, at 6,000 transfers a second | 2.4 | 5.7 |
| 128 shards and the warm-up, at 5,000: the first pause; the second | 3.3; 1.4 | 3.7; 2.5 |
| Deoptimizations in the 20 s of those two pauses | 2 | About 180 |

The AOT cache was not tried again. It holds no compiled code in this JDK, so it cannot shorten a recompilation.

## Wrong guesses

- That the codec and dispatch, a sixth of the profile, could be halved. Their time is cache misses, which a shorter path mostly moves elsewhere.
- That taking a queue back happens only on a crowded machine.

The switches are in the commit "runtime: switches for an experiment on rounds".
