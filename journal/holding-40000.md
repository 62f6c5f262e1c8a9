# Holding 40,000 a second

**Problem.** [Ten minutes at 41,500 transfers a second](time-on-one-machine.md) had a p99 of 578 to 803 ms, with over a third of the machine idle. Four changes were built against that:
[a shorter log](log-footprint.md), [even merges](even-merges.md), one place for a waiting debit (B2074), and [a smaller budget for shed clients](shed-budget.md). This page has every run that judged them.

**40,000 a second is still not held for ten minutes.** One run of 450 s came near, with a p99 of 42 ms and 41 windows of 45 within the limit, where 43 are needed. The host spoiled the only run of ten minutes at that rate.
**30,000 a second was held in one run of two.** After a pause of all nodes, the p99 is now usually back within 3 s, and after slow syncs at once.

## The method

Every run is of `benchmarks/hold`, on a quiet 32-core machine, a Zen 3 EPYC. It has 12 nodes and 256 shards on one disk, from a new start. 41,500 transfers are offered a second, unless said.
Waits are in ms, and stolen time is in cores. "µs" is the nodes' CPU for a commit. A *side sync* is a write of 4 KiB and its sync, which the script times every 20 ms.
The runs of one table shared a host unless said. Every audit passed, but for those that were cut off, which are marked.

## Ten minutes on 100 million accounts

`benchmarks/hold`, with no flags but `--rate`. The code is 82a85e39.

| Run | Offered; committed a second | p50 / p99 / p99.9 / longest | The worst hot account's p99 | Windows within the limit | µs | Stolen | Verdict |
|---|---|---|---|---|---|---|---|
| 1 | 41,500 | No figures, and no audit | | | | About 3.5, by the host's count | Cut off after 890 s, where a run takes 760 |
| 2 | 31,000; 27,546 | 15 / 1,611 / 4,571 / 13,541 | 2,337 | 33 of 60 | 659 | 0.8 | Missed |
| 3 | 31,000; 30,136 | 9 / 24 / 36 / 167 | 30 | 60 of 60 | 559 | 0 | **Held** |

Runs 2 and 3 answered every request. The rate fell after run 1 by a rule that was set beforehand, and there was no time for more runs.

| Requests over 50 ms, %, from | 0 s | 50 | 100 | 150 | 200 | 250 | 300 | 350 | 400 | 450 | 500 | 550 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Run 2 | 30.8 | 42.0 | 45.0 | 0.6 | 0.4 | 9.9 | 61.0 | 23.2 | 17.8 | 0.1 | 0.0 | 0.0 |
| Run 3 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |

**Stolen time explains only half of run 2.** For most of the first 140 s the host took 1 to 12 cores. But from 288 to 404 s the p99 was again over 64 ms, and at times over 2 s, with under 0.4 cores stolen and no side sync over 16 ms.
Merges took the same cores then as in run 3. The run also committed 8% less than run 3, and we did not keep its count of declines. A hot account at its floor would fit both, but that is a guess (B2251).

## Where the time goes

For run 3, and for the 450 s at 41,500 with the short log. The limits are [the earlier estimates](time-on-one-machine.md#the-table), from counts of steps, packets and bytes.

| | 31,000 offered | 41,500 offered | The limit |
|---|---|---|---|
| The typical request, ms | 9 | 14 | About 6 in the simulator, with rounds of 1 ms. One sync and six trips on loopback take 0.7 |
| The slowest 1% of the median second; of the run, ms | 22; 24 | 37; 42 | About 11 there |
| CPU for a commit, µs | 559 | 491 | About 125, which a prototype without this product's features takes |
| Workers, which compute; loops, which also send | 228; 210 | 208; 163 | |
| The log; merges; flushes and other work on tables | 56; 31; 22 | 48; 37; 24 | |
| Bytes that the device takes for a commit | 5,583 | 5,241 | About 2,500 |
| Cores, with the load: user code; kernel; interrupts; idle | 12.2; 3.3; 1.2; 13.4 | 15.6; 3.4; 1.3; 10.1 | |
| Threads that wait for a core: workers; loops; the log | 1.9; 0.4; 1.0 | 2.8; 1.0; 1.0 | |
| A side sync, ms: median; slowest 1%; longest | 0.7; 5.0; 13 | 1.0; 6.1; 23 | 0.4; 0.9; 4 on an idle machine |

**Why the last were last.** At 41,500, about half of the seconds over the limit fell in the first 135 s, while the host took up to 3 cores. Most of the rest fell where merges took 2 to 4 cores or more. No episode fed itself: the longest wait was 141 ms.

## What each change gained

| Change | Gain by itself | Cost | Kept |
|---|---|---|---|
| The shorter log | No bursts of slow syncs in three long runs. The p99 fell from 668 to 42 ms, in one run each | About 20 µs a commit, and up to 5 ms on the median second's p99 | Yes |
| One place for a waiting debit | The p99 is back 0.2 s after slow syncs, against 1.0 to 1.7 s. After a pause no gain was shown | None seen | Yes |
| Even merges | Merges took at most 2.6 cores over 50 s. With the long log the p99 was no better than that of 6c2fa450d. Never run alone | | Yes |
| The smaller budget | **A loss.** The p99 was back 3.3 and 5.7 s after pauses, against 1.5 and 2.9 | | No |

### The log

450 s on 100 million accounts, one run each, on different hosts. Both have the new merges and the new debits. The second also had the smaller budget, and flushes at most 2 s apart.

| Log, GB | p50 / p99 / p99.9 / longest | Windows of 10 s within the limit | Resends | µs | The device's bytes for a commit | Side sync, p99 / longest | Stolen |
|---|---|---|---|---|---|---|---|
| 7.0, and 1.5 spare | 13 / 668 / 1,699 / 4,411 | 30 of 45 | 5.3 million | 470 | 7,159 | 15 / 299 | 0.1 |
| 2.2, and 0.6 spare | 14 / 42 / 61 / 141 | 41 of 45 | 333 | 491 | 5,241 | 6 / 23 | 0.1 |

| Requests over 50 ms, %, from | 0 s | 50 | 100 | 150 | 200 | 250 | 300 | 350 | 400 |
|---|---|---|---|---|---|---|---|---|---|
| The long log | 25.5 | 0.1 | 3.8 | 0.0 | 0.2 | 3.4 | 13.5 | 10.7 | 17.1 |
| The short log | 0.8 | 0.6 | 0.6 | 0.1 | 0.1 | 0.2 | 0.6 | 0.2 | 0.1 |

With the long log, side syncs took 32 to 299 ms about every 35 s from 265 s on, and each such burst began an episode. With the short log there was no such period.
The bursts come and go with the host: 9fb116bf, with a log of 6.8 GB, held 105 s on 10 million accounts at 10 / 28 / 39 / 65, for 421 µs.

## Stalls

A million accounts. After the measured time, a second load meets the faults, 7 to 9 s apart. A *pause* stops all nodes for 1 s, and *slow syncs* take 20 ms longer for 3 s.
The p99 is *back* when a second begins in which the typical tenth has a p99 within 50 ms, and none has one over 100. The floor is 3 s.

**0.2.0 against 9fb116bf,** which has none of the four changes. They ran in turn, with `--accounts 1000000 --warm-up 40 --time 60 --faults pause syncs --rest 9`.

| Code | p50 / p99 / p99.9 | Unanswered | µs | Stolen | Back after the pause; after slow syncs, s |
|---|---|---|---|---|---|
| c8f9d869 | 4,997 / no answer | 719,636 | 518 | 5.3 | Over 8; over 8 |
| | 23 / 1,100 / 2,273 | 0 | 497 | 0.8 | 5.3; 4.0 |
| | 750 / 5,505 / 8,569 | 59 | 524 | 0.3 | 4.5; 4.7 |
| 9fb116bf | 16 / 47 / 67 | 0 | 451 | 0.4 | 3.7; 1.7 |
| | 11 / 32 / 44 | 0 | 422 | 0 | 2.8; 1.5 |
| | 12 / 33 / 45 | 0 | 423 | 0 | 2.0; 1.0 |

The host stole more from c8f9d869 in each pair, which flatters the newer code. c8f9d869 was not run in turn with the last code.

**Each change, on top of 9fb116bf.** A row is one cluster, measured for 15 to 30 s, with at most 0.1 cores stolen in that time. A letter is a host.

| Host | Code | Calm p99 | µs | Back after each pause, s | After slow syncs, s | Unanswered |
|---|---|---|---|---|---|---|
| A | Debits, budget, merges, and compression without earlier saves | 906 | 493 | Over 6, three times; 3.8 | Over 6; 5.2; 3.2; 0.0 | 20,302 |
| B | 9fb116bf | 37 | 440 | 2.9; 1.5 | 1.4 | 0 |
| B | Debits | 38 | 441 | 1.7; 1.9 | 0.2 | 0 |
| B | Budget | 37 | 441 | 5.7; 3.3 | 4.4 | 0 |
| B | Debits, budget and merges | 39 | 444 | Over 8, twice | 0.2 | 28 |
| B | All four. The host stole much of the start and the warm-up, and the audit was cut off after 70 s | No answer | 642 | | | Over 1% |
| C | All four, with a budget of at least 60 ms of work | 33 | 444 | 2.6; 2.3 | 0.0 | 0 |
| C | The same with 80 ms | 36 | 459 | 3.3; 2.3 | 0.2 | 0 |
| C | All but the budget | 35 | 462 | **3.8**; 2.8 | 0.1 | 0 |
| D | **dd587fb9,** which is all but the budget | 33 | 447 | 2.8; 1.4; 2.2; 1.6; 1.5 | 0.1; 0.0; 0.0; 0.1; 0.0 | 0 |

So the code that we kept was back within 3 s after six pauses of seven, and after six spells of slow syncs in six. The first pause of a cluster is usually its worst. The faults of one cluster caused 32 to 64 elections.
Two runs of the budget's many variants gave no figures, since they outlasted a time limit. Two runs of the compressed log did not start, for a bug that was then fixed.

## When the retention time passes (B2250)

dd587fb9, with `--accounts 10000000 --warm-up 45 --time 280 --up='--retention 60'`; one run, with nothing stolen.

- **Sweeps do not rewrite shards** (B2056). From 100 s on, merges took a steady core. They wrote 514 bytes for a commit.
- **The limit is missed:** 16 / 59 / 89 / 171, with 5 windows of 28 within it, for 486 µs. Every 15 s, the p99 was over 50 ms for 6 to 10 s, with no slow sync.
  That fits `RetentionSweeper`, which ends a generation of ids within half a generation's time, on all shards together. We did not profile it.
- **Ten minutes never reach the default retention time of an hour,** so the runs above leave this cost out.

## What stands in the way

1. **There is too little slack at 40,000.** The median second's p99 is 37 ms, so a core or two of stolen time, merges or sweeps takes a window over 50. Threads wait for 5.8 cores while 10 are idle, and a commit costs four times its limit.
2. **Stolen time.** Every run in which the host took 0.8 cores or more on average had a p99 of over a second, or gave no figures.
3. **An episode of two minutes at 31,000 has no known cause** (B2251). Repeat it with the declines, the nodes' marks and a profile. Keep the seed, which this script does not print.
4. **Sweeps of ids** (B2250).

Not measured: ten minutes with the data in memory, ten minutes of 9fb116bf, a profile during an episode, and any rate above 41,500.

## Wrong guesses

- That a commit's CPU had grown from 403 to 453 µs. 9fb116bf takes 422 on a million accounts, with few merges, against 408 to 417 for e1c0aaf0d. That shows no regression, but 63457fda9 was not run again, so it does not rule one out.
- That a budget which won on three nodes would win on twelve. Each node then has a quarter of the rate.
- That the short log would only trade slow syncs for slower requests, as it did on c8f9d869. That code had 7 idle cores, and stalls that fed themselves.
