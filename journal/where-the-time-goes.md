# Where the time goes at full size

[A later run](full-size.md) has the newer table.

## The question, written before any machine was borrowed

On 768 one-core machines with 4 billion stored keys, offered 40,000 transfers a second at Zipf 0.99: what rate is held, where does a request wait, what do the machines do meanwhile, and why are the slowest slow?
One machine cannot tell, since loopback has no device and 768 nodes do not fit on 32 cores. A smaller cluster cannot either: 192 machines have been run, and the costs in doubt are those that grow with the number of peers.
The scripts are first tried on 12 machines. The full size is then held only for a founding and four short steps.

The prediction, from a simulation: it founds; 10,000 a second keeps up at a p99 of several hundred ms; 40,000 collapses into resends; and the slowest shards are those whose leaders lose time to their hosts.

## The answer

**The full size founds and serves, and holds no rate within the limits, not even 1,000 a second.** Offered 41,500 a second, it committed 19,931, and 57% of the requests had no answer in 15 s.
The machines were a third idle meanwhile. A request mostly waits behind an earlier reply of its connection, and a machine mostly carries packets.

**No step was audited,** so none of these figures counts as a rate ([below](#what-went-wrong)). Each is one run.

The code was c8f9d869, with one change that is unsafe and was made only to measure: a node renewed its lease with two peers in place of 767. That stands in for the witness processes, which cost a node three messages a second.
There were 768 AMD EPYC virtual machines of one core, about 2 ms apart, with 256 shards × 3 and 4 billion stored keys. The balancer was off. Sixteen more machines, 78 to 92% idle, offered the ledger at Zipf 0.99 through one connection to each of 128 followers.
`benchmarks/time-sample` ran on each machine, and [the output of `time-table`](../benchmarks/data/time-768.md) has every step.

## The table

| Phase | The limit, and how it was counted | Half | 90% | The last | Why the last were last |
|---|---|---|---|---|---|
| A node makes its 15.6 million keys | About 4 s: a table of 430 MB has been copied and synced in 3.8 s | 55 s | 67 s | 91 s | The same work on a slower machine. The quickest took 27 s |
| It belongs to the cluster | Two round trips after the last has its keys | 124 s | 130 s | 137 s | Waiting for others. None could before 119.5 s: each founder warms up for about 20 s, and node 0 must then hear all |
| Its replica has caught up | One election, 0.1 s | 135 s | 138 s | 142 s | Waiting for first connections. One replica of 768 logged no such line |

| Offered a second | The limit | Committed a second | Typical request, ms | Slowest 1%, ms | Unanswered in 15 s | Resends for a request | Leader changes |
|---|---|---|---|---|---|---|---|
| 1,000 for 30 s | 7 ms: three round trips and one sync | 978 | 260 | 3,242 | 0 | 8 | 10 |
| 5,000 for 30 s | The same | 4,406 | 761 | No answer | 10% | 29 | 17 |
| 10,000 for 30 s | The same | 8,654 | 1,096 | No answer | 11% | 33 | 9 |
| 20,000 for 30 s | The same | 15,334 | 3,516 | No answer | 21% | 59 | 91 |
| **41,500 for 50 s** | **55,000 a second**, so 38 s for this work: 128 nodes take clients, each can carry about 9,000 packets a second, and a commit needs 19 of theirs | **19,931**, at which the work would take 101 s | No answer | No answer | 57% | 27 | 98 |

The step of 5,000 came first, and that of 1,000 began in its backlog. Ten calm seconds near its end had a p99 of 50 to 123 ms, and then a stall of 3.8 s began.

| Machines at 41,500, in % of their time | Count | Computing | Compiling | Sending | Disk | Other | Stolen | Idle | Packets a second |
|---|---|---|---|---|---|---|---|---|---|
| Leaders, up to the 90% | 265 | 13 | 3 | 18 | 6 | 25 | 11 | 24 | 4,067 |
| Their busiest tenth | 30 | 13 | 4 | 20 | 6 | 29 | 25 | 3 | 4,462 |
| Nodes that take clients, up to the 90% | 108 | 11 | 1 | 20 | 3 | 27 | 15 | 23 | 5,333 |
| Their busiest tenth | 13 | 12 | 2 | 21 | 3 | 30 | 22 | 9 | 5,056 |
| Other followers, up to the 90% | 316 | 8 | 1 | 12 | 5 | 18 | 2 | 55 | 1,968 |
| Their busiest tenth | 36 | 10 | 2 | 15 | 5 | 23 | 14 | 31 | 2,551 |

*Sending* is the tunnel's process, and the kernel's time on the node's loops. *Other* is what neither the node nor the tunnel is charged for: software interrupts (7 points), kernel threads and the sampler.
It was 3% on an idle machine and follows the packets, so it is probably the network too. A leader is any node that led during the step.

| What a request waits for inside a node, at 41,500, in ms | In all | Earlier requests | Admission | A leader | The shards | Earlier replies of its connection |
|---|---|---|---|---|---|---|
| Typical | 833 | 17 | 20 | 4 | 283 | **508** |
| Up to the 90% | 850 | 15 | 21 | 8 | 272 | **535** |
| The slowest 1% | 13,033 | 98 | 167 | 3 | 2,006 | **10,760** |

These are 7,500 sampled copies that a node answered after coordinating them. Refused copies, and time in sockets, are not in them.

## Why the last were last

- **Requests: waiting for others.** The order of replies is 61% of a typical wait at 41,500, 76% at 5,000 and 87% at 1,000. Each connection carries hot accounts, so a late one holds up all.
- **The hottest accounts fail first.** At 5,000 a second their median wait was 10 s, where all requests had 0.8 s, and the worst of the ten was mostly unanswered. The machines were half idle, and only 20 were over 90% busy. The samples do not say whether the hottest leader or its delegates were the cause.
- **Machines: more packets, and then stolen time.** At 5,000 a second, the median machine with under 2,000 packets a second lost 1% or less to its host, with 2,000 to 6,000 it lost 8 to 9%, and the three above that lost 23%.
  The six with most packets lost 16 to 28%. Five of them were looked up in an idle period before, and had lost 0 or 1%. Time can be stolen only from a machine that has work, but the loss grew much faster than the work.
- **No few shards explain the tail.** No shard answered last for more than 6% of the slowest tenth in any step.
- **The directory's leader is nearly full with no load:** 6,200 packets a second and 74% busy, where a typical node had 300 and 12%. It also led shard 0, which was in term 13 after three minutes.
- **The failure detector flaps.** The nodes logged over 14,000 losses of peers and 650 elections won in 15 minutes, with no fault injected. Of those elections 257 were the first ones.

## What to do, in order

1. **They mostly waited, so change how they coordinate.** Answer early a request that holds others up, and make a copy cheap. Until then every other gain is hidden by 8 to 59 resends for each request.
2. **Send fewer packets.** The machines counted 129 in and out for each commit at 41,500, where the protocol needs about 50. The product's own computing is 8 to 13% of a core, so tuning handlers gains nothing here.
3. **Do not only move leads off machines that lose time.** The loss seems to follow the packets, so it may follow the lead too. Measure that on 48 machines before building on it.
4. **Give the directory machines of its own,** and find what its leader sends: that is twice the simulated 3,300 packets.
5. **Mend `bench` before the next run.** See below.

## What went wrong

The prediction was too kind: 10,000 a second did not keep up, 5,000 did not either, and the tail was not that of a few slow leaders. The simulation has neither stolen time that grows with packets, nor this network's delay for a peer that has been silent for half a minute. That delay is the borrowed network's own, and its share of these waits was not measured.

- The first step's report was lost. `bench` prints it only after the audit, which had not ended after 75 s when our own time limit stopped it.
- The next `bench` then set out to recover that run from its journal entries, and had not done so after 130 s, with a smaller gap than its usual one. A sweep has 48 workers, each of which visits 256 shards one after another, mostly over new connections.
- So the steps above ran with that run left out of the books, which rules out an audit. `bench` was changed to print each step at once, to go on after an unanswered request, and to start although a shard is between leaders. Node 0 was changed to remember which founders it had heard.
- Those mistakes cost about 135 of the run's 390 core-hours. The trial on 12 machines could not show them. Try the tools on 192 first.

The changes are in the history, in the merge "history: keep the changes for the run on 768 machines".
