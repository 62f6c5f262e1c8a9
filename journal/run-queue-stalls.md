# Why real waits are five times the simulator's

**Problem.** With rounds of 1 ms and syncs of 1 ms, `./piecewise steps` gives a p50 of 5.9 ms and a p99 of 11 at 40,000 transfers a second, with hot keys or without. Twelve real nodes had 16 to 20, and 45 to 57, with a fifth of the cores idle.
Replies keep their order, so a stall of any of about fifty threads delays nearly every client.

**Most of the stalls are waits for a core, and then the collector.** A worker now asks for its sync itself. Short time slices for the busy threads helped too, but were not shown to be safe on crowded cores, and are not in the product.

## The measurement

Each loop's round, each worker's run and each sync that took over 3 ms was put down to a collection, to the thread's own computing, or to its wait in the kernel's run queue, from `schedstat`.
Twelve pinned nodes on a 32-core EPYC with no stolen time had 256 shards, a million accounts at Zipf 0.99, and 46,000 transfers a second. One cluster took the settings in turn for 5 s each, and then in the reverse order. **So each cell has two steps.**
Two more such runs collapsed while the host stole 6 to 9 cores, and say nothing.

| | p50 / p99, ms | µs a commit | Stalls in run queues, ms a second: loops | Workers | The log's writers |
|---|---|---|---|---|---|
| As before | 27 / 67; 23 / 74 | 444; 404 | 290; 271 | 526; 532 | 246; 164 |
| Slices of 0.7 ms for loops and workers, and 0.1 for the log's writer and heartbeats | 23 / 58; 20 / 55 | 406; 395 | 296; 255 | 350; 250 | 129; 46 |
| **A worker asks for its sync as its run ends,** and not the loop at the end of the round | 20 / 61; 18 / 49 | 370; 377 | 249; 138 | 370; 241 | 117; 92 |
| The loop waits up to 0.7 ms more for a late worker | 24 / 67; 28 / 63 | 377; 388 | | | |
| Merges, flushes, the cleaner and the compiler at a nice of 10 | 23 / 67; 24 / 59 | 393; 402 | 157 | 263 | 105 |
| All four, with rounds of 0.4 ms | 20 / 54; 21 / 56 | 401; 397 | 94 | 102 | 28 |

The stalls are sums over the twelve nodes. As before, collections took 140 ms a second from loops and 180 from workers, and long handlers under 60 from each. Syncs were slow during some steps of the last three rows.

**The evidence is thin.** The second and third rows each took 10 to 15 ms off the p99. But the first row's steps were the first and the last, and an earlier sync cannot explain shorter run queues, so part of its gain is chance. The two were not measured together without the others.
Three nodes on five cores of a busy machine showed no clear gain from the slices: over fourteen seconds each, the p99 was 31 to 74 ms with them, and 26 to 67 without.

## Choices

- **Slices wait for a fair trial under starvation.** From Linux 6.12 on, a thread with a shorter slice runs as soon as it wakes, gets no larger share, and needs no privilege. Three nodes on four cores that other programs kept full were overloaded with 2,500 transfers a second.
  They had a p99 of 12.8 and 6.6 s with slices, with 0 and 23 changes of leader, and then 2.4 s and 4 changes without. The cluster was also warmer each time, so this proves nothing. The code is in the commit "runtime: loops, workers and the log's writer ask for short time slices".
- **No priorities.** A low one could starve merges on a full machine until writes stall, and a high one needs a privilege.
- **Waiting for a late worker** lengthens the round for everyone, and gained nothing.
- **The young generation stays at 128 MiB.** The only run with 320 was one that the host spoiled. Pauses had a median of 4.2 ms with 48 MiB and 5.1 with 128, so a larger one should make them rarer and a little longer. It is the next thing to try.

## Wrong guesses

- That the rounds were most of a request's wait. In the simulator, halving them takes 1.6 ms off the p50.
- That idle cores meant that no thread waits for one. A pinned node has three, which it shares with its neighbours and its own merges.

The counters are in the commit "runtime: switches and counters for an experiment on stalls".
