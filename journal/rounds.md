# Rounds, spaced syncs and overlapping reads

**The floor of 100,000 commits a second at 180 µs each is missed.** This entry covers the first steps towards it. They shorten waits, and hardly change the CPU that a commit costs.
The participant, the table and the codec have not been redesigned, and neither has admission control, which is now [the first limit](#a-stall-can-still-feed-itself).

All runs have 256 shards × 3 in 12 processes, Zipf 0.99, a million accounts and 128 shared connections, unless they say otherwise. The audit passed wherever we looked at it; we did not record its verdict for the six runs at 42,000 a second under "Smaller decisions".
We used two otherwise idle virtual machines with 32 cores. On the **Xeon** a commit costs about 450 µs at 40,000 a second. The **EPYC** is slower for this work, and its host sometimes took CPU away, so
figures from the two must not be compared. **Choices between options rest on single runs**, in which a p99 can differ twofold by chance.

## Results

`./piecewise bench --rate 10000,20000,30000 --warm-up 35s --time 12s` on the EPYC, alternately, three runs each. A star marks a run within all the limits. Each version ran its own `bench`, and that of d5f06d2 is kinder:
it gives every read a connection of its own.

| Offered | d5f06d2: p99, ms | CPU µs | d12206f: p99, ms | CPU µs |
|---|---|---|---|---|
| 10,000 | 47 / 32\* / 47 | 1,559–1,613 | 28\* / 42 / 56 | 1,707–1,719 |
| 20,000 | 65 / 98 / 79 | 932–963 | 31\* / 24\* / 25\* | 881–930 |
| 30,000 | 110 / 129 / 172 | 677–711 | **5,648 / 389 / 1,010** | 717–1,102 |

At 30,000 on the EPYC, two more runs on shared connections fell seconds behind. Two with `--connection-use pooled --connections 8`, as d5f06d2 had it, kept up with a p99 of 111 and 231 ms.

On the Xeon, with 100 million accounts, at d12206f (`./piecewise bench --accounts 100000000 --rate RATE --time TIME`):

| Offered | Time | Committed | p50 / p99 / p99.9, ms | CPU µs | |
|---|---|---|---|---|---|
| 41,500 | 150 s | about 40,000 | 9 / 27 / 42 | 458 | Within the limits. 6.5 KB written a commit; 2.6 GiB at most for a node |
| 41,500 | 10 min | 40,221 | 3,308 / 8,544 / ∞ | 606 | **Fell behind in the first 10 s and never caught up.** 116,925 requests unanswered; 17 elections |
| 31,000 | 10 min | **30,110** | 8 / 20 / 29 | 546 | Within the limits in all 60 windows. The worst hot account had a p99 of 26 ms, and the longest wait was 124. 7.1 KB written a commit; 2.6 GiB at most for a node; no elections |

On the EPYC, 100 million accounts were outside the limits even at 25,000 a second (p99 117 ms, at 70f1678).

Other single runs on the EPYC at d12206f, beside the older figures of [speed.md](speed.md):

| Run | Before | Now |
|---|---|---|
| Stalls when the hottest leader is killed, at 15,000 | 194–588 ms in ten kills | 179–206 ms in five. The p99 was above 50 ms in 53 of the 110 seconds after it had first come back |
| One key in every transfer, at 10,000: p99 | 6,451 ms | 54 ms |
| `WATCH` loops at 10,000: p99 | 4,227 ms | **7,762 ms**, with `stock` traffic beside them |
| `MULTI`/`EXEC` at 10,000: p99 | 236 ms | 47 ms |
| One connection for 20,000 transfers and 5,000 reads a second | | **Fails**: p99 1,570 ms for transfers and 12,616 for reads |

## How the threads are paced

A profile at 15,000 a second, taken while the machine was busy with other work, gave about a third of the CPU to syncs and wake-ups. Each message also waited for up to three unrelated timers on each hop.
Commit a1d84dd has the first four options behind system properties, and 70f1678 removed the losers.

| Option | EPYC at 20,000: p50 / p99, CPU µs | Xeon at 40,000 |
|---|---|---|
| As before: the network thread is paced, and the event loops run whenever anything arrives | 20 / 85, 950 without spaced syncs; 12 / 38, 934 with them | |
| Each event loop is paced by a timer of its own as well | 14 / 45, 760 | |
| The network thread starts each round, and writes as soon as a loop has finished | | 10 / 40, 410, with the compiler free to speculate |
| **The same, and the end of a sync also wakes a loop** | 9–10 / 24–31, 881–930 | 10 / 30, 454 |
| One event loop a node, on its own timer, with longer turns and a speculating compiler | 15 / 57, 586; a p99 of 143 at 30,000 | |
| Three event loops a node | | Fell behind at 52,000, as two did |

We chose the shortest waits over the least CPU, since the p99 is about three times the median and a third of the cores are idle. On one-core machines the choice may well be the opposite.
A single thread that owns both the sockets and the machines has **not** been built.

## Smaller decisions

| Change | Evidence, on the Xeon unless said |
|---|---|
| A busy log leaves up to 2 ms between the starts of its syncs, 0.1 ms for each write in the last block | The first row above. That pair of runs also differed in preallocation |
| The next log file is written beforehand, with direct I/O | At 42,000, a median of 10.1 ms without it and 9.2–9.7 with it; the same CPU. That is weak evidence. Written through the page cache, it made the kernel count 37 KB of writes for a commit |
| Arrivals are no longer sorted by kind (`Stages`) | 424 µs without and 429 with, so it is deleted |
| The third replica still gets its entries late (`Understudy`) | 446 µs without and 424–429 with, so it stays. `Rehearsal` has not been measured again |
| Lock queues move once a round | The hottest loop spent up to a quarter of its time rescanning one queue. Our first form let new credits take a key that had just drained, and p99s at 42,000 were 44–105 ms. The checker also objected, with "nobody waits for nothing". A key with no holder now moves its queue at once: 31 ms |
| A large cluster takes its whole heap at the start, and the young generation has a fixed size | Under overload, pauses reached 390 ms while the heap could grow, and 107 ms when it could not. A young generation of 32 MiB gave a p99 of 35 ms, and 128 MiB gave 31 |
| A client's reads take their own turns at admission | A connection has at most 128 reads open, so behind its transfers they fell ever further behind. This did not end the collapse below |

## Where a commit's CPU goes

One sampled profile on the Xeon with 100 million accounts, at 36,000 a second and 519 µs a commit.

| | µs |
|---|---|
| The network thread: writes 47; reads, routing and waiting 53 | 100 |
| The participant | 59 |
| Reading rows from RocksDB | 53 |
| Waking and parking the event loops, and their sockets | about 55 |
| Decoding messages; encoding and routing them | 26; 28 |
| The table, apart from reads | 34 |
| Replication, with appending to the log | about 45 |
| The log's writer and cleaner | 31 |
| Writing tables; compiler and collector | 17; 11 |
| The coordinator, the connection and the rest | about 60 |

With uniform keys the Xeon held 55,000 a second at a p99 of about 22 ms, with two bad seconds when a profiler was attached. With hot keys, 48,000 had a p99 of 70 ms, before the change to the lock queues. So both the cost of a step and the rule at an account's floor stand between us and 100,000.

## A stall can still feed itself

This section describes d12206f. [admission.md](admission.md) has the causes and the cure.

We paused every node for 300 ms at 42,000 a second on the Xeon. The cluster had not caught up when the load ended, in each of four runs.

Replies keep their order, so one late answer makes the client resend everything behind it on that connection. A backlog of B requests brings about 10 B copies a second. Within a second, most of what is admitted
is a copy that only looks up its id. The queued copies survive collections, so pauses grow from 3 ms to 25, four times a second, and the compiler is busy with code that had never run.
Once refusals begin, the cluster commits 30,000 to 45,000 a second among 800,000 resends, which is no more than is offered.

None of these cured it, and none was committed:

- Windows that are fixed wide open, at 50,000 a second with no pause. That was far worse: almost nothing committed.
- A young generation of 500 MiB. Pauses were rarer and twice as long.
- Refusing whatever has waited 40 ms, as soon as copies are seen. Queues stayed short, and the cluster was still 2.8 s behind.

The next design has to make a copy and a refusal cost a few microseconds and no long-lived objects, probably by shedding at the socket before a request is parsed into operations.

## Wrong guesses

- That a commit's cost was mostly in the machines' steps at every rate. Up to 30,000 a second, about ten cores went on work that does not grow with the rate.
- That one good run of 150 s showed a rate to be safe. The next run at that rate collapsed.
