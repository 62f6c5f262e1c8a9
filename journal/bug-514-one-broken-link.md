# B514: one broken link failed half of a node's payments

**How it showed.** An independent test cut the link between two nodes, and left all others whole. Every shard kept its majority, so no lead moved. Through either end, 70% of payments failed among three nodes, and 44 to 49% among five, for as long as the cut lasted. `/ready` said 200, and `status` at most `degraded`.

**Cause.** A coordinator speaks only to a shard's leader. Since [B64](bug-64-one-cut-link-locks-a-key.md), questions between leaders went through the asker's followers, and nothing else had a second way.

## Options

Only the last was built. The others were judged on paper.

| | Serves | Why not |
|---|---|---|
| Fail `/ready` | Clients behind a load balancer | Both ends leave the pool. In a cut between two zones, two thirds of all nodes do |
| Move leads to nodes that all reach | Requests | With two or three broken links there may be no such node, and it needs one more detector |
| Forward whole requests, as for hot shards | `TXN`s and reads | A forwarded request may be repeated, so not plain writes. Nor the directory, copies or backups. It would be a second mechanism beside B64's |
| Wrap each message for a third node | Everything | The two ends would never exchange hellos. Generations, versions and leases would need a second form of admission, and the failure detector a second kind of ping |
| **A third node splices two connections** | Everything | |

## The design

A node that suspects a peer, and has a use for it, asks three others whether they hear it. Each pings it once, as in SWIM. The node dials the first that says yes. That relay dials the peer, and from then on copies bytes both ways.

- **Each hop has its own TLS and its own proof of the secret.** The hellos that follow are between the two ends. So admission, its reviews, pings and round trips are the same code on the same kind of connection. A relay could read or forge those bytes, but so could any holder of the secret.
- **Addresses still count.** The relay dials only its own peer, and only if the dialler has the same address for it. It tells the far end the dialler's host, by which a second process with one id is refused as before.
- **Suspicion is untouched.** It is raised at the same tick, and only the peer's own bytes clear it. So a dead node is found as soon as before. The price is that a cut looks like a death for about 0.1 s.
- **The heartbeat connection decides the way,** and the other threads' links follow it, at both ends. A direct dial is tried every second or two, and the heartbeats move to it when it succeeds. If the direct way fails again within 16 s, that wait doubles, up to 16 s.
- **A healthy link** has no new frame and no new test for each message. Each tick compares two numbers for each link.
- **A dead node** costs each node that wants it three small frames, at intervals that double from 0.1 s to 2 s. One frame names all that are missed. Those asked dial once at most, where a watcher already dials 2 to 40 times a second.

B64's `FollowerRelay` is deleted, since a question between leaders now takes the same way as any message. While an attempt stays in doubt, each further question takes 3 messages again, and not 11.
The checker runs machines and not the runtime, so `store.outages` no longer demands progress across a link that stays cut. `BrokenLinkTest` does, on real processes, and for the nodes at both ends too. The log's own checks keep their cut links.

## Wrong turns, found before they ran

- Asking a node to look for a peer made its dial fail, which made it look for a relay too. Searches would have spread over the cluster and kept each other alive. Now only a node's own watchers and messages count as a use.
- Both ends may find different relays at once. If each link insisted on its own end's relay, the two would replace each other's connections for ever. A link now leaves another relay only when its own end's way changes.
- A peer that wakes from a pause answers the relay and this node at about the same time. So an offer is held for two ticks, or twelve while a direct dial has been accepted.

A restart can still cause a needless detour, of a second or two. One run of the suite then logged a broken link, since that was reported after a fixed 1.5 s. It now waits for the first direct dial to fail.

## Measured

Five nodes on four shared cores, 200 transfers a second through one end of the cut, one run:

| | Given up | Longest wait | p99 | Elections |
|---|---|---|---|---|
| Before | 44%, 49% | | | |
| Calm | 0 | 380 ms | 128 ms | |
| 40 s of the cut | 0 | 349 ms | 128 ms | 0 |
| Healed | 0 | 149 ms | 76 ms | |

With TLS, three nodes and ten clients on the two ends, four cuts in turn (both directions, each one alone, and both again) had longest waits of 0.66, 0.46, 0.27 and 0.31 s. Each return to the direct link cost 0.06 s at most.

**Not covered.** A way of two relays or more. A link that passes pings and loses large packets. One that is lossy or slow, but not enough for suspicion. The cost at 768 nodes was reckoned, not run.

**Tests.** `RelayTest` has the guards. `BrokenLinkTest` cuts both directions, and one under TLS, under audited load, and kills and pauses the relay.
