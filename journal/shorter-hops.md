# Where a transfer waits, hop by hop

**Problem.** At 41,500 transfers a second the calm p50 / p99 was 15 / 42 to 68 ms, against a limit of 50. The simulator, with the same rounds, had 6 / 11, and nobody knew where the rest went.

**Most of the median is messages that wait for a loop's next poll or write.** The tail is the second round of a debit at its floor, and the replies that queue behind that.
**A loop now writes sooner, which takes 3 to 6 ms off the calm p99 for 6 to 10% more time on loops and workers.** What it does while the host steals cores is not known.

## How it was measured

Twelve nodes on a 32-core EPYC, 256 shards, a million accounts, 35 s of warm-up. Each hop kept a histogram. The settings changed every 2 s within one cluster, so **each figure rests on three slots of 2 s**, and a stall in one of them spoils it.
The code is in "runtime: switches and histograms for an experiment on hops". One of the two runs with skewed keys had a stall of a second, so the figures here are of the other.

| A message to a shard waits | Mean, ms | p99 |
|---|---|---|
| In its socket, for the next poll: half a cycle of 1.29 ms, calculated | About 0.6 | |
| In the inbox, until a worker begins. Waking that takes 0.15 | 0.42 | 2.4 |
| For the worker's run | 0.42 | 1.6 |
| **In the worker's outbox, until the loop wakes and writes** | **0.70** | 1.4 |
| A sync, from the request. The device takes 0.72 | 1.77 | 5.0 |
| **A sync that has ended, until a worker looks** | **0.70** | 3.0 |

A part passes a shard's worker four times: the prepare, the append, the follower's sync and its acknowledgement. That is about 9 ms with the coordinator's two polls, and a transfer waits for the slowest of three parts.

| At the coordinator | Share | p50 / p99, ms | Over 25 ms, of all requests |
|---|---|---|---|
| `GET` | 20% | 6.5 / 23 | 0.1% |
| A transfer of one round | 61% | 10 / 25 | 0.7% |
| Of two: it asked for funds, or was declined | 18% | 15 / 42 | 2.1% |
| Of three | 0.4% | 25 / 46 | 0.2% |
| A reply's wait for earlier ones of its connection | All | 0.2 / 27 | 1.4% |
| As clients see it | | 15 / 42 | |

With uniform keys clients saw 13 / 28. So rounds set the median, and hot keys multiply it.

## Writing sooner

- A loop that has lent its queues writes as soon as the last worker ends, and sleeps afterwards if the round has time left. It used to sleep first.
- A run of a queue ends by taking what has come from its own node meanwhile, which is mostly syncs.

With the switches, that took clients from 15 / 42 ms to 10 / 31, for 11% more CPU. It was then built properly, as "runtime: a loop writes as soon as its workers end, and a run takes the syncs that ended during it", and run in turn with its parent.
Both had a young generation of 512 MiB, and steps of 15 s. Each cell has p50 / p99 in ms, µs for a commit, and the cores that the host stole. Every audit passed.

| | 41,500: before | After | 48,000: before | After |
|---|---|---|---|---|
| First | 20 / 65; 446; 0.2 | 16 / 62; 436; 0.6 | 20 / 76; 376; 0.1 | 32 / 120; 405; 1.9 |
| Second | 17 / 59; 396; 0.3 | 22 / 65; 463; 1.1 | 16 / 51; 330; 0.2 | **347 / 4,399**; 462; 1.6 |
| Third | 14 / 39; 356; 0.0 | 25 / 74; 449; 2.3 | 20 / 500; 360; 0.4 | 24 / 69; 401; 0.9 |

It was no better, and collapsed once. But the host stole more in each of its six steps than in any of the others. We feared that its extra sleeps had caused that, and took it back.

Three more clusters then changed between the two forms every 3 s, at 41,500 a second. The stolen time was the same under both, and 0.2 cores at most.

| Accounts; time | p99 of the median tenth of a second, ms | Requests over 50 ms, % | µs on loops and workers |
|---|---|---|---|
| 100 million; 108 s | 35, then **32** | 0.35, then 0.12 | 325, then 350 |
| 100 million; 108 s | 32, then **26** | 0.15, then 0.02 | 317, then 349 |
| A million; 72 s | 39, then **33** | 1.10, then 0.06 | 336, then 356 |

So it is shipped. Its price is more cycles, each with its writes and wake-ups. **It may be the worse form where CPU is short:** the whole runs above do not rule that out, and at 60,000 the switches cost 18% more CPU and gained nothing.
Sleeping first again above some load is the next thing to try. The two changes were not measured apart in their final form.

## Every option

Clients' p50 / p99 in ms, and µs of CPU for a commit. Compare only within a group, which is one cluster.

| Skewed keys | | µs |
|---|---|---|
| As it was | 15 / 42 | 377 |
| Write when the workers end, and take the syncs before that | 10 / 31 | 420 |
| That, with syncs 1 ms apart and the third replica 3 ms behind | 12 / 34 | 446 |
| Rounds of 0.4 ms in the old order | 12 / 36 | 696, which we cannot explain |
| Unsafe: a decline is answered without its record | 15 / 44 | 380 |
| Unsafe: that, and reads wait for no vote | 13 / 34 | 376 |
| **Uniform keys** | | |
| As it was | 13 / 28 | 395 |
| Write when the workers end | 11 / 25 | 425 |
| Both followers get every entry at once | 12 / 26 | 629 |
| **24 shards** | | |
| As it was | 12 / 44 | 327 |
| Write when the workers end | 8.4 / 29 | 380 |
| **24 shards at 60,000** | | |
| As it was | 15 / 44 | 261 |
| Write when the workers end | 15 / 54 | 308 |

With the switches the loop itself handled the syncs, and in the later form the worker did.

**Packs would not gain their 25%.** With 24 logs in place of 256, a commit took 339 µs against 405 over whole runs, which is 16% less. That is a bound, since packs would add work of their own. They were not built.

## Hot keys: nothing that we tried is shipped

`./piecewise steps --round 2000 --sync 1500 --link 400 --aged 10 --warm-up 240000 --timed 120000`, in virtual time, for three seeds.

| | Transfers that ask for funds | p99, ms |
|---|---|---|
| As it is | 12%; 18%; 18% | 25.7; 31.2; 31.5 |
| A key stops being short after 320 ms | 7%; 7%; 9% | 27.6; 31.9; 31.3 |
| A waiting debit goes ahead once the credits are told, and waits for their decisions in the lock's queue | 11%; 16%; 19% | 23.6; 28.6; 29.3 |

- Asking for funds looked like waste, since four in five that ask get them at once. But a debit that does not ask, and is refused, pays a whole attempt, and those are the tail. The code is in "coordinator: debits stop asking for funds a third of a second after a key was short (no gain)".
- Going ahead early takes 8% off the calm p99, and brings back the convoys that [the floors' rule](floors.md) ended. After a node's pause `HotAccountsTest` counted 918 wounds, against its limit of 100. The code is in "participant: a debit that awaits funds goes ahead once the credits are told (it wounds under stalls)".
- **A decline in one round** would need the id's shard to work the outcome out from the votes. Its bound above gained nothing on real processes, and 10% of the p99 in virtual time.
- **A `GET` without its confirmation** would need leases, and so clocks. Confirming while it waits for the told votes is unsafe: a new leader may meanwhile tell a vote that the old one holds back. Reads are faster than the transfers around them, so they seldom hold up a reply.
  What they cost is the votes that they hold back, one in five commits. The bound on that is 8 ms of the p99, and we know no safe way to have it.

## The profile is still flat

async-profiler on `./piecewise steps` found no line of the product with over 1% of the time, apart from reads of RocksDB. Of the 47 KB that a commit allocates there, the largest sites are the arriving frames, decoded byte strings (5%), log dependencies (7% in five places) and SHA-256 (3%).
Nothing there was changed.

## Mixed traffic

`--traffic wide,watch,stock` at 41,500 collapsed, with either order of a turn: four commits in five waited for keys, two in five wounded, and clients' copies did the rest. [Its limit](mixed-traffic.md) stands.

## Wrong guesses

- That three whole runs in turn could decide it. The host's stolen time differed between them by more than the change does.
- That declines were the tail, as they are in the simulator.
