# Loops that own their links

**Problem.** One network thread read and wrote every peer's socket, so each remote message changed threads twice. A profile of d98a959a gave sockets, parking and waking 445 of a commit's 1,401 µs.

**The design.** Each loop has its own connection to the same loop of each peer, in Netty's pipeline. It polls once, takes one turn, asks for one sync and writes once to each peer.
A busy loop then sleeps until its next round, of at most 1 ms. A quiet one blocks in its poll.

| Question | Choice | Rejected |
|---|---|---|
| Who pings? | The network thread, on a connection that exists only while the peer is watched. Anything heard on any link counts as an answer | The loops: a turn of 100 ms would cause elections |
| How does a connection reach its loop? | It is accepted and greeted on the network thread, and then registered with the loop that its hello names | A port for each loop, which changes every description and firewall |
| A peer that cannot be dialled | A loop with no link borrows another thread's while it dials | Dropping: a node with a new address would be answered by one loop only |
| Which loop has a shard? | A hash of its number, so replication stays on one loop at both ends. Not measured by itself | Dealing in turn, which differs from node to node |
| Idle links | Not sent on after 10 s, and closed by the sweep, with no suspicion | A ping every 5 s for ever. The saving was not measured on a large cluster |
| A backlog | Three inboxes and the timers each give a turn about 256 inputs. Replication has its own, and is still taken when other messages are dropped | Taking all due timers at once, which is how a backlog overflowed the ready queue and stopped a node |

## Figures

**Each is one step of 4 to 8 s, so a p99 can differ tenfold by chance.** Every audit that we read passed. Three nodes of one loop on five Xeon cores, with 64 shards at 6,000 transfers a second:

| | CPU µs a commit | Of the loops | Of the network thread | p50 / p99 ms |
|---|---|---|---|---|
| Before | 488 | 366 | 52 | 9.4 / 29 |
| After | 410 | 335 | under 1 | 9.0 / 58 |

Two more runs of the new code also missed the limits, one of them while the host took 18 cores. So the CPU fell, and shorter waits were not shown.

Twelve nodes and 256 shards on a 32-core EPYC, with a million accounts and the balancer off. These had the cheaper steps too, and a compiler that [may speculate](jvm-options.md). 5e805109 has the switches.

| Loops | Round | 20,000/s: p50 / p99, CPU µs | 30,000/s |
|---|---|---|---|
| **1** | **1 ms** | 10 / 34, 612 | 15 / 58, 469 |
| 1 | 2 ms | 61 / 869, 675 | 254 / 1,083, 514 |
| 2 | 1 ms | 23 / 475, 1,038 | 254 / 971, 856 |
| 2 | 2 ms | 25 / 88, 825 | 315 / 1,294, 764 |
| 2 | 3 ms | | 406 / 2,953, 741 |

So a node with three processors gets one loop. Rounds of 0.5 ms cost 17 to 30% more CPU at 30,000, with a p99 of 39, 377 and 823 ms. A sync that wakes its loop cost up to 14% more there,
and its p99 was better in about half of twelve pairs of steps. Neither was kept.

**With the default options, 40,000 a second is missed on that EPYC.** One loop kept up at 30,000 in some steps (14 / 140 ms at 435 µs) and not in others (172 / 822), with the busiest loop over 90% full.
Even at 15,000 to 25,000, single stalls put the p99 between 121 and 1,689 ms. At 35,000 it fell behind.

**Where the rest goes.** From the two rates of the first row, a turn costs about 330 µs whatever it carries, with ten writes and as many reads, and a commit about 245 µs more.
For 40,000 a second with loops that are not full, that has to be under 190. In a profile of three nodes the rest is flat: writes to sockets 9% of a loop, polling and reading 12%, encoding and decoding messages 12%, sleeping 4%.

## Wrong guesses

- That a second loop would help once the first was 90% full. It doubles the turns and the writes, and the machine's 32 processors are hyperthreads.
- That two connections for each link are enough. A node with four loops dials four to a peer with one, which kept closing the third. The whole suite found that.
- That longer rounds would buy throughput. They save CPU until waits at hot accounts pass 100 ms, and then the clients' copies cost more than was saved.
