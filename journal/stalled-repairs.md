# Repairs that cannot end

The planner runs eight moves at once, and two at most towards any one node. A shard with one dead and one restarted replica has no quorum, but two of its three nodes
report to the directory, so it is given a move. The move cannot end, and cannot be dropped either, since the shard may have made it. An independent review argued from the code
that eight such moves block every other repair.

It was right. On five real nodes with 40 shards, we killed one node and restarted another. With stalled moves counted as before, 14 shards were unavailable, and two others that had a
quorum were still not repaired after a minute, with `--repair-after 12`.

## Why we had missed it

The shard model answers every order in the end, which is true only while the shard has a quorum. The one check with a node that is gone for good had two shards, and restarted
nothing. The audit never left a node dead for long enough to be replaced.

`placement.repairs.past-stuck-ones` has two shards that answer nothing and a third that does, with the limit at two. It found the defect in its second run, after 160 steps.
The trace is `stalled-repairs-block-the-others`.

## Options

We built only the last.

| Option | Why, or why not |
|---|---|
| Raise the limits | Two of 12 nodes share about 12 of 256 shards, and a rack shares more. The limits also protect the nodes that serve |
| Begin a move only when the shard has just answered | Does nothing for a shard that loses its quorum during the copy |
| Stop counting a move after some time | A large copy takes longer than any such time, so the limits would stop limiting |
| Hosts report each replica's state | A report would grow with the node's replicas, every second |
| **Count only tasks whose shard has a leader** | `TaskMonitor` probes the shard of each task once a second, with the existing `Weigh`. After five silent seconds the task is stalled, until the next answer |

Stalled tasks count towards none of the three limits: the planner's, the one for each node, and the operator's.

## A spare whose disk hangs

Moves to such a node stall too, though their shards have leaders. It keeps reporting, so it was never given up, and as the emptiest node it would be chosen again. Its reports do say that it knows a
topology which it has not stored. The directory now takes such a report for silence, unless it shows progress. The checker has no disk that hangs, so only `StatusTest` covers
this rule, and it covers a hung member, not a hung spare.

## What remains

- A stalled move holds its place for five seconds first. So each two stalled shards that share a spare delay the other repairs to it by that long.
- When many stalled shards regain their quorum at once, all their copies begin at once, beyond the limits. No new move begins until they are below them again.
