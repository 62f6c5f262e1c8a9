# The young generation

**Problem.** Twelve nodes at 41,500 transfers a second collected 17 times a second in all, for 6 ms each. Replies keep their order, so one node's pause delays clients of every node. The median second had a p99 of 53 ms, with a limit of 50.

**The young generation is now a quarter of the heap: 512 MiB, where it was 128.** A pause is hardly longer, and comes a quarter as often.

Each row is one run on a 32-core Zen 3 EPYC, with 256 shards. They were not run in turn, and differ in more than the collector.

| Collector; young generation | Commit; accounts; stolen cores | Pauses a second | Pause in ms: median, 99th percentile | The median second's p99, ms | µs a commit |
|---|---|---|---|---|---|
| G1; 128 MiB | 142b3eb43; 100 million; 0.5 | 16.6 | 6.4, 22 | 53 | 444 |
| G1; 512 MiB | 142b3eb43; 1 million; 0 | 4.0 | 7.6, 15 | 40 | 407 |
| Parallel; 256 MiB | 142b3eb43; 1 million; 0 | 8.8 | 4.8, 8.4 | 37 | 375 |
| G1; 512 MiB | e1c0aaf0d; 100 million; 0 | 4.1 | 7.2, 14 | 33 | 408 |

The last three rows also took [other settings](stall-timeline.md#settings-tried-in-turn) in turn. **So the gain by itself is known only roughly.** The best figure is from calm steps with 128 MiB in [shorter hops](shorter-hops.md), whose p99 was 42 ms. Like steps with 512 MiB had 37, as the median of their tenths of a second.

## Choices

- **A share, and no fixed size.** `-Xmn512m` would be all of a small heap. The two flags for a share are experimental, but unlike `NewRatio` they yield in silence to an operator's `-Xmn`.
- **G1 stays,** though the parallel collector took 8% less CPU and had shorter pauses. It collects the old generation in one long pause, which no run reached, and which would probably cause elections.
- **Short-lived nodes of tests keep about 128 MiB.** They do not touch their heaps in advance.

Not measured: heaps above 2 GiB, whose pauses should be rarer and longer still.
