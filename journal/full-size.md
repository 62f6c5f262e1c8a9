# The full size, with witnesses, leads that follow health, and warm tables

[The first run on 768 machines](where-the-time-goes.md) held no rate and was not audited. This entry has the three smaller runs that followed it, and the second run at full size.
All machines were AMD EPYC virtual machines of one core, about 2 ms apart, each with one replica of 15.6 million keys. The witnesses and the directory had three machines of two cores. The balancer was off, and `benchmarks/time-sample` ran on each machine.
Waits are p50 / p99 in ms. Each figure is one step of 10 to 45 s unless it says otherwise.

## The questions, each written before machines were borrowed

| | Question | Why one machine cannot tell | The smallest cluster | Core-hours |
|---|---|---|---|---|
| 0 | Do the packed build and the scripts start a cluster on separate machines? | It has neither their names nor their disks | 6 nodes, 3 for the witnesses and the directory, and 1 for the load, for five minutes | 1 |
| 1 | Do 192 one-core machines hold 10,000 transfers a second through a leader's death, at a p99 within three times a light load's? Do leads that follow health settle, or does stolen time follow the lead? Do the tools audit that in seconds? | Loopback has no device or tunnel, and 24 nodes already starve on 32 cores | 192: the fewest at which a leader hears from each coordinator as seldom as at 768 | 62 |
| 2 | Up to 256 machines, the borrowed network bursts on all machines every 2 s. Above that it delays first packets instead. On that network, which is the full size's, do early answers, lasting links and more delegates hold the full size's load for each machine, and its hottest shard? | It is a property of the network | 252 nodes, which with 10 others is just above 256 | 85 |
| 3 | With the changes that 1 and 2 led to, does 1 now hold? What do datagrams and longer rounds each gain, taken in turns on the same machines? How much of the wait comes from resends alone? | A packet's cost is the machine's and its network's | 192, as in 1 | 65 |
| 4 | Do 768 machines with 4 billion keys commit 40,000 a second at Zipf 0.99 for ten minutes, through a split and a move, and pass the audit? Up to what rate is the p99 within three times a light load's? What do a kill, a pause, a power loss, a destroyed machine and a lost zone cost? | Only at this size do the hottest shard, 128 full coordinators and sparse links meet | 768 | 542 |

The prediction for 1: a light load has a p99 under 100 ms. At 10,000 a second the median is under 100 ms and the p99 over 500, with several resends for each request, and leads move dozens of times a minute.
The median was five times that, and leads moved a few times a minute.

The prediction for 4: 10,000 a second is calm, and resends take over by 20,000. At 41,500 the benchmark's clients leave the hottest accounts unanswered, while clients that resend after 3 s get every answer, at about 200 / 1,000.
All of that was too kind.

## The answer at full size

**The target is missed, and no step met 50 ms.** At Zipf 0.99, even 3,000 a second left requests unanswered, so the ten minutes at 40,000 were not tried.
At Zipf 0.6 the benchmark's clients were calm at 3,000 a second, and not at 10,000. Only with patient clients, and with unused links closed by hand, did it commit 39,955 a second, for 20 s, with 1.2% unanswered.

**Five of the six audits passed, and none found a wrong balance.** The first could not finish, so its step counts for nothing. The next run took that one's outcomes from the journal entries, and its audit held the balances to them.
No recording was checked against the models, and neither 512 connections nor 48 machines were run.

The code was eb21596c3, unchanged. There were 256 shards × 3 in three zones, 4 billion stored keys, and three spare nodes. Twelve machines offered the load through one connection to each of 128 followers.
Patient clients resend after 3 s of silence in place of 100 ms. [The output of `time-table`](../benchmarks/data/time-768-again.md) has more.

| Phase | The limit, and how it was counted | Half | 90% | The last | Why the last were last |
|---|---|---|---|---|---|
| A node makes its 15.6 million keys | About 4 s: a table of 430 MB has been copied and synced in 3.8 s | 66 s | 79 s | 107 s | The same work on a slower machine. The quickest took 39 s |
| It belongs to the cluster | Two round trips after the last has its keys | 147 s | 164 s | 169 s | Waiting for others. None could before 143 s, since the last founder also warms up |
| Its replica has caught up | One election, 0.1 s | 168 s | 173 s | 180 s | Waiting for its group's last member |

A request's limit is 7 ms: three round trips and one sync. The rate's is about 55,000 a second, where the 128 nodes that take clients carry 9,000 packets a second each. The steps are in the order in which they ran.

| Zipf | Clients | Offered a second | Committed a second | Typical request, ms | Slowest 1%, ms | Unanswered in 15 s | Resends for a request | Audit |
|---|---|---|---|---|---|---|---|---|
| 0.99 | Patient | 20,000 | 16,822 | 6,250 | No answer | 17% | 26, after refusals | **Did not finish** |
| 0.99 | The benchmark's | 3,000 | 2,860 | 375 | No answer | 1.2% | 7.9 | Passed, in 27 s |
| | | 6,000 | 5,599 | 539 | No answer | 4% | 14 | |
| | | 10,000 | 9,098 | 1,271 | No answer | 6% | 25 | |
| 0.6 | The benchmark's | 3,000, a light load | 2,938 | **17** | **85** | 0 | 0.01 | Passed, in 18 s |
| | | 10,000 | 9,668 | 234 | 7,811 | 0.8% | 3.5 | |
| | | 20,000 | 19,283 | 2,726 | 12,132 | 0.9% | 36 | |
| 0.6 | Patient | 10,000 | 9,729 | 25 | 200 | 0 | 0 | Passed, in 6 s |
| | | 20,000 | 19,509 | 370 | 2,212 | 0 | 0.01 | |
| | | 30,000 | 29,220 | 620 | 3,172 | 0 | 0.14 | |
| 0.6 | Patient, after unused links were closed by hand | 10,000 | 9,718 | **12** | **91** | 0 | 0 | Passed, in 26 s |
| | | 20,000 | 19,520 | **34** | **452** | 0 | 0 | |
| | | 41,500 | 39,955 | 733 | No answer | 1.2% | 0.46 | |
| 0.6 | The benchmark's, with [faults](#faults) for 210 s | 6,000 | 5,633 | 261 | No answer | 3.3% | 16 | Passed, in 40 s |

Committed rates include late answers. Both runs at Zipf 0.99 had one seed, so the second began with the hot accounts as the first had left them.

| Machines at 41,500, in % of their time | Count | Computing | Compiling | Sending | Disk | Other | Stolen | Idle | Packets a second |
|---|---|---|---|---|---|---|---|---|---|
| Leaders, up to the 90% | 233 | 18 | 1 | 16 | 9 | 20 | 7 | 29 | 2,802 |
| Their busiest tenth | 26 | 17 | 2 | 18 | 10 | 23 | 19 | 11 | 3,273 |
| Nodes that take clients, up to the 90% | 113 | 14 | 1 | 20 | 2 | 24 | 12 | 27 | 4,711 |
| Their busiest tenth | 13 | 16 | 1 | 21 | 2 | 26 | 21 | 14 | 4,473 |
| Other followers, up to the 90% | 349 | 8 | 0 | 6 | 5 | 7 | 1 | 73 | 649 |
| Their busiest tenth | 39 | 12 | 1 | 9 | 6 | 14 | 5 | 52 | 1,396 |

That period has the step's ramp and some of its drain too. The columns are [as before](where-the-time-goes.md#the-table).
Measured from outside, just after the last run, the median machine used 52% of its core and 78% of its 4 GiB, with page cache. The busiest used 94% and 101%.

| What a request waits for inside a node, at 41,500, in ms | In all | Earlier requests | Admission | A leader | The shards | Earlier replies of its connection |
|---|---|---|---|---|---|---|
| Typical | 442 | 2 | 13 | 3 | 87 | **337** |
| Up to the 90% | 481 | 3 | 23 | 4 | 92 | **360** |
| The slowest 1% | 3,809 | 25 | 1,048 | 67 | 840 | **1,829** |

### Faults

At 6,000 a second and Zipf 0.6, each on another shard's leader. The first ten seconds had 17 / 189. The audit covered 1,278,323 transfers and 2,540,916 balances.

| Second | Fault | What followed |
|---|---|---|
| 15 | `kill -9`, and a start 9 s later | A new leader after 2.5 s. **From then on, 1.5 to 4% of all requests had no answer,** in every ten seconds until the zone's loss. The node's start took 53 s |
| 33 | A pause of 10 s | A new leader after 5 s |
| 56 | A power loss | A new leader after 3 s |
| About 85 | A destroyed machine | Its shard was repaired by second 216, though the zone's loss cut its new node off in between |
| 103 | A split of one shard, and a move of another | Neither had ended at second 210. The move had by 300, and the split had not. Both commands gave up after 80 s, during the cut, in spite of `--timeout 200s` |
| 148 to 183 | One zone is cut off for about 20 s. The founding had put **every** leader in it | 254 elections, of which 90% were won by second 156 and the last at 171. About 2,100 a second were committed for ten seconds. At the end the median wait was still 1 s |

### What stands in the way

1. **Hot accounts with little money make no progress once round trips are slow.** At 3,000 a second and Zipf 0.99, most machines were half idle. Each second, shards refused 11,200 attempts as busy and 6,900 waits for funds began, for 2,800 commits.
   The two hottest accounts held 171 and 448. In the first audit, one debit of the second was answered `-INDOUBT` for 60 s while all shards were healthy and the audit's own resends were the only load. It left no trace, and nothing stayed in doubt.
   My guess is that reservations, which last 100 ms, lapse before their debits return through a delegate. That was not proved. Runs 1 to 3 were at Zipf 0.6 or had only the hottest shard, which was the mistake: try the target's own traffic on 192.
2. **Nodes keep hundreds of links that they do not use, and here each costs packets.** A follower that took no clients had about 670 connections to peers, and another needed 30 once they had been closed. [Lasting links](sparse-links.md) keep them, and this network probes each path that is in use.
   An idle node had 1,160 packets a second and was 27% busy, where the first run at this size had 280 and 12%. So I closed the links by hand, and those in use came back.
   At 20,000 a second, followers fell from 1,580 packets to 550, leaders from 2,930 to 1,940, and the waits from 370 / 2,212 to 34 / 452. That is one step each, and the later was warmer. Keep only links that carry requests.
3. **A reply waits for the earlier ones,** for three quarters of a typical wait, and the benchmark's clients then resend. At 10,000 a second they had 234 / 7,811, and patient ones 25 / 200.
4. **A few shards' requests stay unanswered after a failover,** at a seventh of the target's load. The cause was not found. New leaders are cold, and have no links to the coordinators; my closing of links may have made that worse.
5. **A founding with one replica on each node puts every leader in the first zone.**

The full size was given back after 40 minutes, since more of the same would have shown nothing new.

## Runs 1 to 3

All at Zipf 0.6, and every audit passed, in 4 to 8 s. At 192 nodes, 10,000 a second is the full size's load for each machine, and 32 connections give each coordinator the full size's load. At 252 those are 13,000 and 42.

| Run | Connections | Offered a second: waits (resends for a request) |
|---|---|---|
| 1: 192 nodes, before any change | 128, the first minutes | 750: 16 / 82. 2,500: 26 / 201. 5,000: 305 / 9,544 (6.3). 10,000: 599 / no answer (12) |
| | 128, warmer | 3,500: 18 / 227. 5,000: 42 / 859 (0.7). 7,000: 218 / 1,279 (2.5). 10,000: 528 / 13,427 (12), and 0.6% unanswered |
| | 32 | 3,500: 37 / 841 (1.1). 5,000: 30 / 241 (0.1). 7,000: 68 / 336 (0.4) |
| 2: 252 nodes, with [lasting links](sparse-links.md) and the first early answers | 128, the first minutes | 1,000: 17 / 46. 4,500: 415 / 1,302 (3.9). 9,000: 709 / 5,247 (8.9). 13,000: 429 / 3,840 (6.1) |
| | 42 | 3,000: 12 / 54. 4,500: 14 / 65. 6,500: 40 / 218 (0.2). 9,000: 194 / 483 (1.6). 13,000: 496 / 1,106 (4.8) |
| | 42, with 33 leads moved to the best machine of their groups | 6,500: 123 / 553 (1.2). 9,000: 280 / 604 (2.4). 13,000: 468 / 1,080 (4.6) |
| | That again, with clients on the best machines | 6,500: 42 / 325 (0.3). 9,000: 205 / 545 (1.7). 13,000: 423 / 1,011 (4.0) |
| 3: 192 nodes, with all early answers | 32, the first minutes | 750: 15 / 78. 5,000: 278 / 1,063 (2.7). 7,000: 340 / 1,613 (3.7). 10,000: 613 / 5,489 (8.5) |
| | 32, **through a leader's `kill -9`** | **10,000: 332 / 966 (3.1),** all answered. The kill does not show among the other seconds |
| | 64, of which half were cold | 10,000: 310 / 1,530 (3.3) |

So question 1's answer is no. The cluster commits what it is offered, but the p99 is 12 times the light load's. The runs had different machines, so they do not say what each change gained by itself.

- **Resends keep themselves going.** The weakest tenth of the cores is about half as fast, and is full at 2,600 packets a second. Their shards answer in over 100 ms. Replies keep their order, so 60 to 80% of a typical wait is for earlier replies, and every request is sent again.
  Each copy costs some leader a look-up, which fills more leaders. The same 4,500 a second had 415 / 1,302 in one step and 14 / 65 in another, which was warmer and had fewer connections.
- **Stolen time follows packets.** Leaders lost 1% when idle, 4% at 2,900 packets a second and 15% at 4,800, and delegates 31% at 9,000. Only 3 of 192 machines lost much with few packets. Health found those, and rightly left the rest alone.
- **Choosing better machines gained nothing.** I had expected the best of three to remove the weak leaders. The next weakest took their place.
- **Java's compiler takes 10 to 20% of a core for minutes,** and again when a node first leads, sheds or acts as a delegate. The founders' warm-up of 20 s does not cover that.
- **The borrowed network has its own tail.** With 202 machines, each sent and received 1,200 packets of the tunnel's at every even second, and half of all requests then waited over 50 ms for 0.3 s. With 262 that did not show in the waits.

| Only the hottest shard's requests, a second | Run 1: two delegates | Run 2: four to sixteen | Run 3: clients that resend after 3 s |
|---|---|---|---|
| 900 | 1,128 / 5,927, with the leader 45% idle | 64 / 2,077 | |
| 1,800 | | 68 / 1,162 | 81 / 355 |
| 2,700 | | 1,836 / 4,706, and rising | 189 / 733 |
| 3,550, its share of 40,000 | | | 157 / 655 |

### Datagrams and longer rounds, in turns

Run 3 switched every 15 s at 10,000 a second, with the commit "runtime: switches that take datagrams and longer rounds in turns". The waits are the median second's. Patient clients resend after 3 s (`--traffic patient`), and sent nothing twice.

| | Patient clients | Their leaders: packets a second; idle | Their coordinators: packets; idle | The benchmark's clients, twice |
|---|---|---|---|---|
| TCP | 82 / 297 | 2,870; 25% | 4,840; 22% | 373 / 1,417 and 375 / 877 |
| [Datagrams](datagrams.md) | 79 / 218 | 2,200; 25% | 4,700; 30% | 268 / 618 and 467 / 8,192 |
| TCP, rounds of 8 ms or more | 89 / 244 | 2,590; 35% | 4,700; 27% | 489 / 7,700 and 561 / 9,896 |
| Both | 116 / 342 | 1,920; 36% | 4,400; 36% | 1,098 / 9,830 and 643 / 6,554 |

Datagrams take 23% of a leader's packets away, and none of its time. Longer rounds save time by halving the syncs, but with the benchmark's clients some requests were then refused for 10 s on end, and 0.15% of that run's had no answer. Neither was kept.
Over its whole 75 s the patient run had 94 / 557. So resends account for three quarters of the median, and the rest is machines that are three quarters full.

## The tools

| Problem | Change | Result |
|---|---|---|
| Each of a sweep's 48 workers kept its own batch for every shard, so 256 shards cost 12,288 small reads | Keys are sorted by shard first, and a shard gets workers in proportion to its keys | 256 reads. 2.75 million balances and 1.4 million entries took 8 s on 192 nodes |
| Generator 0 alone recovered a run that was cut short | The generators share that | At 768, the next run began within 50 s |
| Each generator made its own survey, and could choose other nodes | Generator 0 chooses for all, and avoids slow nodes | |
| Node 0 needed every founder's answer in one round, and waited for ever for one machine | It remembers answers. After two minutes with no newcomer it goes on without the last few | On 33 real processes it founded without one, and refused that one's late folder. Its shard served once it started on an empty folder. I had expected `resume` to do too, and it did not |
| `status` was to ask the directory, and take under 2 s | **Not done.** It took 2.5 s for 9 nodes, and 2.6 to 4.2 s for 198 to 258, so most of it is Java's start. The directory also knows nothing of replicas' progress, and is out just when `status` is needed | 3.2 s at 774 nodes |
