# Faults that the audit lacked

**Problem.** The audit had passed 94 million operations when an independent review made former replicas serve stale data, replaced committed
keys with those of another cluster, and stopped the service by restarting a node that `status` had called safe to restart. The audit's judgement was
not at fault. It had never brought those situations about.

## Why it had missed them

| Defect | Why |
|---|---|
| Former replicas on old disks | `older-folder` restores one node, waits until the cluster is whole, and its copies are of any age. The defect needs all three former replicas of one shard on old disks at the same time. Among the default four nodes a shard cannot even leave all three, and no cut ever left a group of nodes connected to each other |
| A folder of another founding | Every folder that the audit put back came from the same cluster. `up` also draws a random name, so no two local clusters had ever shared an identity |
| A hung disk | `slow-disk` delays a sync by a second at most, and ends within three. The audit steered by `status` and never judged it, and it never restarted a node during a disk fault |
| Joining, `drain` and `remove` | The set of nodes was read once, at the start, and a node's id was its place in that list |

## Decisions

[docs/audit.md](../docs/audit.md#the-faults) says what each fault does.

| Question | Chosen | Not chosen |
|---|---|---|
| Stale replicas need five or six nodes with shards | The fault adds nodes, after it has copied the folders. So the default audit has every fault, and the old topology lacks the new nodes | A larger default cluster, or a test of its own: a plain `audit` would then have skipped the gravest fault, or spread the others thinner from the start |
| Copying three folders | The three processes are paused, which gives what a crash would leave | Killing them, which costs a restart of a whole shard first |
| Starting a node on a foreign folder | `node`, with a description that does not name the founding, as an operator's file would not | `start`: a local `cluster.json` names the founding, so the node would be refused before it met a peer |
| Hanging a disk | The preloaded library blocks writes and syncs | `fsfreeze`, which takes root and a file system for each node |
| Changes of membership behind other faults | One at a time, begun just before a fault | On the thread that moves shards: `add` locks the cluster's folder while it waits for the directory, so it could block the very `start` that the directory needs |

## Against the old code

The service is that of d5f06d2. Each run had one kind of fault, and the nodes and the load shared four cores of a busy machine.

| Fault | Seed | Faults in the run | Result |
|---|---|---|---|
| `stale-together-cut-off` | 1 | 1 | **Caught:** `FORKED_LIST`, `CYCLE`, `UNSTEADY_ID` (a `COMMITTED` id was later `UNKNOWN`), `WRONG_VALUE` |
| `stale-in-turn-cut-off` | 1 | 3 | **Caught**, with the same four kinds |
| `stale-together` | 1, 2 | 1, 4 | **Missed** |
| `stale-in-turn` | 2 | 2 | Missed. The review had found nothing in this setting either |
| `foreign-folder` | 1, 1, 2 | 1 each | **Caught** three times, as `BREAKDOWN`: the node took the real leader's messages and failed on them. One more run, on a later commit that still had the defect, missed it; the node then got 10 s and not 15, and `status` was not judged |
| `hung-disk` | 1 | 1 | **Caught:** `WRONG_STATUS`. After 15 s the node was `up` and its four shards `healthy`. Another node was restarted on that word, and a shard took no write for 15 s |

The stale runs were made before the fault drained only two nodes at times, and before it added nodes after the copy.

**What did not work.** With the real nodes reachable, the review saw stale reads in six tries of six, and the audit in none of five. Former replicas
serve only until one of them hears of the newer topology. My guess, which I did not confirm, is that three cold processes on four busy cores do not elect a
leader that soon. So only the two faults with a cut have been shown to find this defect. And no run returned a foreign key: the audited cluster's terms
and logs had moved on, so the node failed before it could serve. `FOREIGN_DATA` has therefore never been seen to fire.

The three runs with seed 2 also reported an id that had both `-EXPIRED` and `+COMMITTED`. That is another defect of the old code, and needs none of these faults.

## Against the fixed code

On the same four cores. No run on code that had the fixes found a violation.

| Commit | Seed | Faults | Operations | Seconds |
|---|---|---|---|---|
| f6edfb9 | 1 | `hung-disk` and the four stale kinds | 339,148 | 197 |
| ec06e40, with the audit of 3e1e424 | 1 | All 35 kinds, as `PromisesTest` | 1,100,465 | 620 |
| 6f5a25b | 2 | The nine new kinds, `kill`, `pause` and `cut-off`, with changes behind them | 617,524 | 379 |

`status` showed a hung disk after 3.3 and 3.4 s. A stale fault takes 25 to 60 s here, much of it in starting processes. The audit with every fault had taken
213 to 264 s on more cores, and I have not measured the new one there.

## A test that could pass without its faults

`PromisesTest` left out partitions where nftables was missing, and passed. With `CI=true` it now fails if any fault is left out.
