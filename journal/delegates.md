# Coordinating by heat

**Requests for a hot shard are forwarded whole to a few delegates.** On 48 one-core machines that took the hottest shard's share of 40,000 transfers a second from a median of 1,377 ms to 22–26.
[The manual](../docs/overload.md#hot-shards-in-large-clusters) has the rules, and [scale.md](scale.md) the runs on separate machines.

## The problem

A leader on one core spends most of it on packets. With four coordinators its messages share them, and with 32 hardly any do. Each coordinator also had 1,536 ÷ nodes permits for a shard, which is two at 768 nodes, however few of them had clients.

| Transfers a second on the hottest shard; p50 / p99 in ms, single steps | 1,800 | 3,550 |
|---|---|---|
| Through 4 coordinators | | 25 / 72 |
| Through 32 | 32 / 497 | 1,377 / 7,983 |
| Through 32, with delegates, at 7ff9f463 | 20 / 77 | 22–26 / 61–384, once settled |

[Forwarding lost](gathering.md) in small clusters, so a node counts nothing until the cluster has over 16 nodes.

## Choices

None of the other options was built.

| Question | Chosen | Not chosen |
|---|---|---|
| Who finds a shard hot | The leader's node, which sees both the rate and the senders | Each coordinator: at 768 nodes it sends the hottest shard 7 requests a second, and cannot tell how many others do. The directory: it would have to tell every node |
| How advice travels | Between coordinators, outside the shard's contract. A delegate's answer carries it, since the leader no longer hears the origin | As a shard's hint, which would change its model and `conform` |
| Who the delegates are | Nodes that lead least, by rendezvous hashing, so a new leader recognizes them | The shard's own followers: there are only two, and a busy follower delays every commit |
| A silent delegate | The failure detector, and 400 ms against lost messages | 100 ms, as in the earlier trial: every stall of the shard would send all origins to its leader |
| Writes without an id | Not forwarded | Attempts named by the origin. Every retry would need the origin again |
| A delegate refuses a `TXN` | `-INDOUBT`, since a copy of the message may still run | To run it at the origin, which defeats the delegate's window |

## What failed

- A quick refusal counted as a timely answer, and so widened the origin's window. In two runs of two, the step from 1,800 to 3,550 then had 12 s with a median of 800 ms, and 290,000 forwards for 41,000 commits. A refusal now narrows that window, to two permits at least.
- Late votes narrowed each delegate's window to one permit, while the leader was 70–87% busy. An advised window now keeps a twelfth of its share.
- With no hot shard at all, one cold leader stuck at 100% in three starts of four. It was sent 800,000 copies in 15 s. Reads, look-ups and retries held no permits, and a backlog consists mostly of requests for the slowest shard. `OverdueCalls` now bounds them.
  Its first form gave a swamped shard nothing at all, so readers of one locked key would have shut out the shard's other keys.

## Sixteen delegates

On 192 machines the delegates of 600 requests a second were full before their leader was. They now get 300 each, and there are 4 to 16. In [the simulation of 768](sparse-links.md) that alone took the waits from 23 / 53 ms to 19 / 44.

| Question | Chosen | Not chosen |
|---|---|---|
| Which delegate an origin uses | Rendezvous hashing | Its id modulo the count, as before. If every fourth node takes clients, that uses two delegates of eight, and the leader replaces the other six each second |
| How a slow delegate is found | An origin turns to its second choice when the first has two more of its requests unanswered. The leader then sees the first's share fall | The node's own verdict on its health. That needs a new message and takes three seconds, and it misses a delegate that is only cold or busy |
| How nodes that take clients are known | They sent to the shard before it had delegates | A list in the topology, which would change with every client |
| What counts as heat | Commits, reads of keys and attempts with one part | Every request, as before. On 192 machines, clients' resends made ordinary shards hot at Zipf 0.6, and 5,500 requests a second were forwarded for nothing |
| The least number | Four | Two, as before. At 900 transfers a second, resends filled two while the leader was 45% idle |

These were not measured one by one. A new leader recognizes the last one's delegates only if they are among the third of the nodes that rank first for its shard. Otherwise their advice lapses, and it is chosen anew within six seconds.

## Checks

`coordinator.refines.forwarding` runs two coordinators under any advice, with crashes and duplicates. It found each of four planted bugs within 8 s: a forwarded write that is refused, a forwarded plain write, an answer from before a restart, and a refusal that is sent to the wrong address.
On 18 local processes, at 900 transfers a second on one key, killing the busiest coordinator stalled clients for 116 and 119 ms in two runs. The audits passed.

## Limits

`INCR` and `MULTI` on a hot key still come from every node. If most shards are hot, only one in 16 gets delegates; clients that connect to fewer nodes then do better.
