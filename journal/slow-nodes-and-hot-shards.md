# Slow nodes, hot shards, and repairs through elections (B202, B203, B205)

**The problems.** A node with 5% of its CPU kept its leads, and 44 to 52% of the other nodes' requests failed. Each election of the directory counted a dead node's silence from zero, and a preferred leader on a slow disk caused one every 10 s.
Placement counted a shard with seven times the mean load as one.

## Repairs

The directory logs each node's silence with the marks that it writes every second anyway, so there is no new write. A new leader adds that to its own count once the node has missed a report. Only its own count lets a node be declared lost.
A hand-back that fails doubles the wait for the next, up to 64 times.
Any suspicion, even of 50 ms, used to restart that wait, and now only a missed heartbeat does. That was a wrong guess at why `PlacementTest` saw no hand-back in 55 s. The cause was that a node with one event loop kept closing the connections of a peer with four, which so suspected it for ever.

## What is slow?

[Leads follow health](leads-follow-health.md) has since replaced this detector.

| Measure | Why not |
|---|---|
| A leader's commit latency, or its event loop's delay | The node with the hottest shard has the worst near saturation. Its lead would move, and then move again |
| The time that threads wait for a core, from `/proc` | On one core, a node's own compiler causes that |
| **How late an idle thread wakes; the quickest sync** | Chosen. Neither grows with the queues. It misses a core that is merely slower, or shared with a few busy processes |

These were weighed by argument, and only the last was built. The directory compares, since only it sees the median. It then reorders the members by an ordinary move, so replication needed no change.
The price is that leads come back only by the balancer, and so not for pinned shards.

## Hot shards

Swapping leads in pairs would keep the counts even, but the balancer would undo the first half of a swap. So a hot lead counts as several in the one balancer, with whole weights that change in steps of 1.6.
Each move lowers the sum of squares of the hot load, or else of all load, so moves end. In `LoadTest`, with noise of 50% each second, none follows in 600 s, nor after an election or an idle time.

Replicas are not weighed. On 12 nodes that would copy about six shards off each node of the hottest, for the smaller load of a follower. So two hot shards part only as far as their members allow.
