# Keeping a request on one core

**Problem.** The [first version](first-version.md) spent 1,750 to 3,500 µs of CPU on a commit, and 40,000 commits a second allow under 800.
Its profile had no peak. Instead, trivial things were dear: an iterator's `next` took 1.6% of all samples, and a read of RocksDB 11 to 24 µs.

**The cause was memory, not code.** I had put it down to waking threads. Chasing pointers on the development machine (a virtual Xeon, while busy) said otherwise:

| Working set | 4 KiB pages | Huge pages |
|---|---|---|
| 1 MiB | 58 ns | 26 ns |
| 4 MiB | 355 ns | 236 ns |
| 256 MiB | 648 ns | 241 ns |
| 1 GiB | 874 ns | 365 ns |

Anything outside a core's own 2 MiB costs hundreds of nanoseconds. A batch of rows is some forty small objects. It was decoded on the network's thread,
logged on an event loop, and encoded again on a storage thread, so each of those met it cold, one pointer at a time.

## What changed

1. **Only bytes cross threads.** The network's thread reads an address and passes the frame on; the lane decodes it. What a handler sends within its lane
   is handled before the next arrival.
2. **Tables run on the event loops**, beside their log and participant. Their writes are appended to a byte array, which a background thread sorts and gives to
   RocksDB. Only a replica that reads builds an index over it.
3. **A batch is encoded once** (`Disk.pack`), where it was encoded eight times and decoded twice. Followers log and apply it without looking inside.
4. **No read for a first vote** (`Frontier`). Three of a transfer's seven reads asked for a vote that was hardly ever there. This is protocol, so it is checked: two
   planted mistakes in it were each found in under 30 s of CPU.
5. **Whole filters, outside the cache.** They cost ten bits of memory for each stored row, so native memory now grows with the data: 125 MB for 100 million rows on a node.
6. **One sync request a turn, and pacing** (`Pace`): up to a millisecond between turns, on a busy lane only.
7. **Huge pages** for the heap and for `malloc`.

Shares of one saturated node's samples (three nodes, closed loop, uniform keys unless said; single runs on a busy machine, so only large differences mean anything):

| | Commits/s a node | Encoding | Applying | RocksDB reads | of which filters |
|---|---|---|---|---|---|
| After 1, 2 and 7 | 3,300 | 9.4% | 6.8% | 15.4% | 7.2% |
| After 3 and 5 as well | 3,200 | 3.9% | 2.3% | 13.1% | 3.9% |
| After 4 as well (skewed keys, a third of the requests in flight) | not comparable | 4.6% | 3.5% | 6.7% | |

**The second row gained no throughput that I could see**, though the work that it removed is gone from the profile. The machine's load moved more than the code did.
The steps were not timed one by one on a quiet machine; [speed-earlier.md](speed-earlier.md) has their sum.

## The price

A read that misses the page cache now holds up its whole event loop, where it held up only a storage thread. That is right while the hot data fits in memory, and has not been
measured where it does not. The runtime has since lost its storage threads; the old design is the parent of 11af734. Copies go in chunks of 128 KiB instead of 512, since cutting one holds up the loop too.

## The compiler

Runs kept falling behind at about 30 s, which is when votes are first forgotten and tables first saved. The compiler's share of a core jumped just then, from 25% to 86% in one run.
My reading, which no log of the compiler confirmed, is that untaken branches had been compiled as traps, and the first rare message threw away the largest compiled methods. A first failover would do the same.

| Single runs, busy machine | Commits/s a node after 20 s, closed loop, side by side | The compiler at a first backlog, in other runs |
|---|---|---|
| Default | 2,280 to 2,510 | 44% and 86% of a core |
| `PerMethodTrapLimit=0` | 1,980 to 2,360 | 7% |
| That, and less inlining | 1,980 to 2,280 | 2%; and warm about 10 s sooner |

Nodes run with the last, though runs with it still fell behind at about 30 s. It gives up about a tenth of the peak, partly because the JVM then allocates lambdas and decoded records by a call. Profiles recorded ahead of time, from a run with faults,
might give both; they were not tried. And this was not the only cause of falling behind: see [resends.md](resends.md).

## The collector

12 nodes, 20,000 uniform transfers a second, one run each on a quiet machine. All four runs fell behind, so these are pauses under a backlog.

| | Longest pause | 50th longest | CPU for a commit |
|---|---|---|---|
| G1 as it was (on a host that was short of CPU) | 75 ms | 47 ms | 868 µs |
| G1, promoting at once, with 128 MiB of young space and a pretouched heap | 30 ms | 11 ms | 926 µs |
| Generational Shenandoah | 6 ms | 0.2 ms | 993 µs |
| ZGC | not logged | | 917 µs |

Requests still waited over 100 ms under Shenandoah, so pauses were not what made them wait, as I had been sure. Nodes keep G1 with those two settings. Pretouching is left out, since it delays a restart.
So **the table does not show what nodes run**. Without pretouching, six runs at other loads had longest pauses of 56, 27, 23, 81, 30 and 53 ms, the last three on a host that was short of CPU.
What did turn up, by reading Netty: an event loop runs all its tasks, and the tasks that those add, before it looks at its sockets. A lane that always had more to do did not read from its clients.

**Since then** lanes are no longer paced, arrivals go in stages, the storage threads are gone, and the heap is touched beforehand: see [beats.md](beats.md).
