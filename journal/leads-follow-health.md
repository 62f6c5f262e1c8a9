# Leads follow health

**The problem.** One node of five with a round trip of 80 ms halved the whole cluster's rate, and one disk that read slowly cut it to a third. `status` said `healthy`, and the node kept its leads.
The two detectors, for stalls and for syncs, saw neither. A restarted node was also handed its leads after a fixed time, while half of its core went to the compiler.

## What to measure

| Measure | For | Against |
|---|---|---|
| Vote times, as coordinators see them | It is what clients feel, and covers every cause | It grows with queues, so the hottest shard's leader is always the worst. A node that leads nothing has no figure, so nothing says when it is well |
| A probe through the node's loop | It also sees a weaker core | The same growth with load. Excusing a loop that is busy needs its CPU time beside its peers', and that excuses a hot node whose host steals half of its time too |
| **What the node would add to a request with nothing queued** | It does not grow with load, and a follower has it too | It misses a core that is merely weaker |

These were weighed by argument, and only the last was built. It is one number, `LeadDelay`, with one limit. Its three parts only name the cause.

- **CPU** is the mean wait of an input that comes at a random moment: the sum of the stalls' squares over twice the period. The old share of stalled time had to reach 50%, whatever the stalls' length.
- **Disk** has a read of its own from the device. Timing the leader's reads would have shown a sick disk as well once it led nothing, and given it its leads back.
- **Network** is a mean, since loss shows as a few round trips of 200 ms among quick ones. Probes pass through the loops, so twice each end's timer lateness is subtracted.
  Without the peer's share, an idle node among busy ones would call its own network slow. Only answers count: if silence did, each pause would cost a probation.

## Who decides

| | For | Against |
|---|---|---|
| The directory, by reordering members, as before | It sees every node, and can spread the leads by weight | Each lead is a change of the topology, sent to all nodes. Verdicts die with its leader, which may be the sick node. Leads return only by the balancer, so never to a pinned shard |
| **Each node judges itself, and each group moves its lead** | No topology changes, and leads return by the hand-back that exists. Cold and slow are one mechanism | Heirs are chosen by the members' order, as after a death. A median of five is noisier |

A field in each append's answer would have been simpler than `FitnessReport`, but it costs a byte for every answer of every well node, and changes every stored trace.
Cold is not slow. If cold leaders left too, the first node to warm up after a power cut would be handed every lead.
Elections ignore fitness. A candidate that yields for it can meet one that yields by rank, and both then wait for a timer. A slow winner hands over at its next heartbeat instead.

## On real processes

Five nodes and the client on four crowded cores, 15 shards, 500 transfers a second at Zipf 0.99. One run, and its audit passed. Calm seconds had a p99 of 20 to 200 ms.

| One node | Leads nothing after | `status` | The next 12 s: p99, and given up | Before this change |
|---|---|---|---|---|
| Round trip 80 ms | 2.9 s | `network` | 128 ms, none | 262 a second were done, and 39% given up |
| Loses 20% of its packets | 4.8 s | `network` | 54 ms, none | Half waited over 1 s, and 5% were given up |
| Reads take 40 ms | 4.1 s | `disk` | 256 ms, none | Reads that were capped went unnoticed |
| Runs for 20 ms of each 60 | 4.5 s | `cpu` | 152 ms, none | Not run |

The last column is from earlier runs of the same rig. Until the leads had left, requests waited up to 4.7 s. The data was all cached, so the slow reads harmed nothing here.

With leaders' credit as well, the earlier scene of one far node ran twice. On cores of its own, all 500 a second were done and none given up; at 80 ms, 3.9% waited over 1 s, nearly all in the first 3 s.
On cores that other work filled, the cluster fell behind before any fault, and 4 to 13% were given up in the calm and the far phases alike. Only one node was found slow in that run too. Both audits passed.

## Restarts, and what a hand-over costs

Three nodes with one core each and 12 shards. Each got `SIGTERM` 3 s after the last had caught up, so without waiting for `--safe-to-stop`. One run each, and both audits passed.

| Transfers a second | Calm p50; p99 | Stolen | Longest wait | Given up |
|---|---|---|---|---|
| 1,000 | 8; 38 ms | 0% | 818 ms | None |
| 2,000 | 108; 362 ms | 8 to 28% | 10 s | 2.2% while the third stopped, and 0.4% while it started |

The second run was near its peak even when calm, so it says only that two cores cannot do the work of three. An earlier run of the old code at 2,000, on a calmer day, gave up 26% and 15%.
The two cannot be compared, and what waiting for warmth gains by itself was not measured. It has a price: while two nodes of three are cold, the third gathers all leads.

A later run at 3,000 a second, on a host with a load average over 100, gave up 8 to 30% in three of its six phases, and its audit passed. The loops were only a third to a half busy, while most requests in those phases were sent again after `-INDOUBT`.
Two of the dips came while the returning node ran its warm-up. The cause was not found, and the run was not repeated on a quiet machine, nor after admission had changed.

I expected a hand-over to need pacing, or a leader that drains before it leaves. In the simulator, at 3,000 a second, eight hand-overs raised the longest wait from 7.5 ms to 7 to 11, so neither was built.
On three crowded real nodes at 1,500 a second, `bench --fault hand-over` saw 101 to 131 ms, with the verb's own surveys on the same cores. A killed leader cost 190 to 255 ms, and its return no more than 113.

## When all are starved

The first version compared a node with its peers' delays of the same second. In a run of 12 nodes at 40,000 a second and more, from which the host stole 15 of 32 cores, it made 38 leader changes. The code before it made 1, with 13 cores stolen.
Stolen time comes in spells, and the square in the measure sharpens them, so some node is nearly always four times worse than most are just then. Its leads went to nodes that were no better over a minute.
Peers now count with their second worst second of ten. A calm cluster's figures do not change by that. The worst of ten would let a single collection hide a sick peer for ten seconds.

## Copysets and five replicas

The old deal gave a node's shards to as many peers as it could, so every pair of nine nodes stopped some shard.

| Deal | Peers of a node | Pairs of 12 nodes that stop a shard | A dead node's leads go to |
|---|---|---|---|
| As widely as possible | 11 | 66 | 11 nodes |
| Disjoint triples | 2 | 12 | 2, each with half as many again |
| **Runs of three on a ring** | 4 | 24 | 4 |

The ring needs no multiple of three nodes, and stays even for any number of shards. Small clusters keep the old deal, since the ring gains them little. The founding records which deal it used.
With five replicas on seven real nodes at 200 a second, pausing two cost 925 ms and killing two others 96 ms. Nothing was given up, and the audit passed.
Repairs do not keep to the ring: they would have to put a dead node's replicas on its neighbours alone.

## Repairs that are called off

A repair that still only copies has given its log no order, so it is aimed back at the old members, as a move to a dead node already was. The topology does not say which moves are repairs.
The directory's leader therefore remembers the moves that it has seen replacing a dead member. After an election it may let a needless repair end, which costs a copy and nothing else.
On real nodes, the repair of a shard of 2.5 million keys was called off 1.1 s after its node was heard again. In an earlier run with 500,000 keys a shard none was; those copies had probably ended first.
The first planted bug, which called every repair off at the next tick, was not found: a copy can end between two ticks, so the node was still replaced. The one that is kept drops the task after its order, and the checker finds that in 15 runs.

## Where to split (B521)

`--split-at-keys` halved a shard's slots, so 8,000 keys of one hash tag turned 4 shards into 16. Counts for each slot in the table would cost every commit a write. RocksDB's estimates of ranges miss what is not flushed.
A slot's keys are stored in the order of their hashes, so one page of an ordinary scan shows how many the slot has, to about 6%. The splitter reads at most two pages for each slot, and only of a shard that is over the limit.
It keeps the middle if that leaves each side a quarter, so that two leaders in a row ask for the same cut. A limit in bytes was left out: a table shrinks only at a merge, so it would split again on a stale size.

The scenes of partial failure that these runs used are in [testing/stress](../testing/stress/README.md).
