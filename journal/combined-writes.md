# Plain writes of the same keys share a commit

**Problem.** Fifty clients that all sent `MSET a 1 b 2` got about 300 commits a second, 65 to 91 times fewer than Redis gives. It was the largest gap of any data command.
A write across shards needs its keys to itself from its vote to its decision, so such writes ran one at a time, and wounded each other as they queued. Two counters in a `MULTI` had the same limit.

**The rule** (`WriteCombiner`). While a coordinator has a small write across shards under way, later ones of **exactly the same keys** wait for it. They then run as one transaction, in the order of their arrival, and each gets its own results.

- It covers `SET`, `INCRBY` and `DEL`, alone or in `MULTI`. A transaction with a condition, a read, a `WATCH` or an id runs by itself.
- If the whole is declined, its members run apart, since one may have failed only for what an earlier one would have done.
- A refusal or a doubt is every member's. They need the same shards, so each would have met the same fault.
- The whole has its earliest member's deadline. A write that waits holds no permit, and is refused at its own deadline.

The store's model did not change. A version rises with each operation, so the combined transaction leaves what its members would have left one by one.

## Measured

Three nodes, 16 shards and `redis-benchmark` on four cores of a busy machine, from a cold start. One cluster for each build, so trust only the ratios.

| `MSET`s a second; median ms | Before | After |
|---|---|---|
| Two fixed keys, 17 clients at each node, three runs as the nodes warm up | 182, 285, 280; 178 to 258 | 2,652, 4,732, 5,930; 8 to 14 |
| Two fixed keys, 50 clients at one node | 319; 157 | 13,774; 3.2 |
| Two keys out of a million each | 3,343; 13 | 3,607; 11 |

## Options

| Option | Verdict |
|---|---|
| Let blind writes share a lock, and order them by a timestamp | It would serve all coordinators at once. But the order must agree with real time on every shard, which needs bounded clocks or a second round. Not built |
| Combine writes whose keys merely overlap | It would help `INCRBY` on one hot account beside many cold ones. But a shard that is out would then put strangers' writes in doubt, which was [B165](bug-165-a-pipeline-ties-shards-together.md) |
| Run only the last of the waiting `MSET`s | Fewer operations, but versions would differ from the model's, and increments need the general form anyway |
| **The same keys, at one coordinator** | Chosen |

**What stays.** Coordinators still take turns with each other, so the gain is about the number of clients that share one. With one client at each node there is none.

## Checks

`coordinator.refines.combined-writes` and `coordinator.progress.combined-writes` are new. The step rule that an attempt serves one whole request now also accepts whole requests of the same keys, and still counts each of them.
Two bugs are planted. The first check finds `combined-writes-share-a-decline` after 9 runs, and `combined-writes-in-doubt-run-again` after 664.
