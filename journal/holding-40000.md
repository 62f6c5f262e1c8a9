# Holding 40,000 a second

**Problem.** [Ten minutes at 41,500 transfers a second](time-on-one-machine.md) had a p99 of 578 to 803 ms, with over a third of the machine idle. Four changes were built against that:
[a shorter log](log-footprint.md), [even merges](even-merges.md), one place for a waiting debit (B2074), and [a smaller budget for shed clients](shed-budget.md). This page has every run that judged them.

@SUMMARY@

## The method

Every run is of `benchmarks/hold`, on a quiet 32-core machine, a Zen 3 EPYC. It has 12 nodes and 256 shards on one disk, from a new start. 41,500 transfers are offered a second, unless said.
Waits are in ms, and stolen time is in cores. "µs" is the nodes' CPU for a commit. A *side sync* is a write of 4 KiB and its sync, which the script times every 20 ms.
The runs of one table shared a host unless said. Every audit passed, but for one that was cut off.

## Ten minutes on 100 million accounts

`benchmarks/hold`, with no flags but `--rate`. The code is 82a85e39.

@FINAL@

## Where the time goes

@TABLE@

## What each change gained

| Change | Gain by itself | Cost | Kept |
|---|---|---|---|
| The shorter log | It ends the bursts of slow syncs, and with them the stalls. The p99 fell from 668 to 42 ms | About 20 µs a commit, and 2 to 5 ms on the calm p99 | Yes |
| One place for a waiting debit | The p99 is back 0.2 s after slow syncs, against 1.0 to 1.7 s. After a pause no gain was shown | None seen | Yes |
| Even merges | Merges peak at about 4 cores, against 8 before. With the long log the p99 was no better than that of 6c2fa450d. Never run alone | | Yes |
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

**Each change, on top of 9fb116bf.** A row is one cluster, measured for 15 to 30 s, with at most 0.1 cores stolen. A letter is a host.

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

@WAY@

## Wrong guesses

- That a commit's CPU had grown from 403 to 453 µs. 9fb116bf takes 422 on a million accounts, and the difference on 100 million is within what hosts and merges give. No commit was found to blame, though 63457fda9 was not run again.
- That a budget which won on three nodes would win on twelve. Each node then has a quarter of the rate.
- That the short log would only trade slow syncs for slower requests, as it did on c8f9d869. That code had 7 idle cores, and stalls that fed themselves.
