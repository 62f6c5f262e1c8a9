# What bounds the wait at a short account

**A debit is answered once the row has drained, so nothing may pass a drain: no copy, no dead waiter, and no held vote that someone asks for.**

**Problem.** [B2074](bug-2074-hot-accounts-hang.md). A study had found that copies of a waiting debit each got the money. One place for each id cured round trips of 30 ms, but at 50 the longest wait was still 12 s, and reads starved.
The aim was nothing unanswered at both, and a p99 within twice that of rich accounts.

The load is the ledger's, at 1,500 transfers a second on 100,000 accounts from their opening balances. Five nodes have three loops each and 20 shards. Clients resend after 100 ms, on 128 connections.

## On real processes

Five cores for all processes, without the optimizing compiler, and 20 s for each run. Cells are the p99 in ms and the longest wait in s. Nothing was unanswered, and every audit passed.

| Round trip of 50 ms | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Rich accounts | 433 / 0.6 | 447 / 0.7 | 436 / 0.8 |
| **Short accounts** | **558 / 1.5** | **579 / 1.9** | **672 / 1.8** |

The study had measured 4,911 / 10.1 for the old code, on another machine.
At 30 ms there is no valid run on real processes yet: on three cores that others were using, rich accounts too had a p99 of 1.4 to 14 s. In virtual time it is 255 ms, against 150 for rich accounts with another seed.

On a 32-core EPYC, at 41,500 transfers a second on a million accounts, one run each:

| | p50 / p99, ms | CPU for a commit, µs | Until the p99 is back after two pauses of 1 s, and after slow syncs, s |
|---|---|---|---|
| Before | 13 / 37 | 440 | 2.9, 1.5, 1.4 |
| Now | 13 / 38 | 441 | 1.7, 1.9, 0.2 |

## Ranked in virtual time

Free cores, 12 s of load, round trips of 50 ms. Each cell is the p99 in ms and the longest wait in s, for one seed. Rich accounts had 356 / 0.6 with seed 1, and the old code 6,885 / 13.0 with 14 unanswered.
The trials are in the commit "participant: trials of joined copies, new ages and longer drains for debits that await funds".

| | Seed 2 | Seed 4 | Seed 5 |
|---|---|---|---|
| Held votes stay held, alone | 1,498 / 3.5 | 2,146 / 4.4, 131 unanswered | 1,832 / 4.0, 100 unanswered |
| One place for an id, alone but for the time limit below | 1,049 / 6.1 | 1,353 / 9.2 | 1,535 / 7.7 |
| Both, but a place ends with its answer | 847 / 1.6 | 991 / 1.7 | 1,019 / 1.8 |
| Both, and copies wait at the place | 477 / 1.0 | 564 / 1.1 | 523 / 1.2 |
| **Both, copies are refused, and a waiter is called off** | **481 / 1.1** | **549 / 1.1** | **475 / 1.3** |

Copies that wait at the place gained nothing, and needed a second queue. A refused copy looks its id up, which waits for the twin's attempt anyway.

Dead waiters cost nothing while waits are short: without any rule for them, the fourth row had 477, 562 and 503. They matter once a queue is 1.5 s long, and then freeze the account.
The trials refused a wait that began with half of its request's time gone. The coordinator now calls the wait off instead, which refuses nobody early and covers every reason to give up.

## What failed

All of these are on top of the fourth row.

| Option | Seed 2 | Seed 4 | Seed 5 |
|---|---|---|---|
| No money is reserved while a read has waited 150 ms | 500 / 0.8 | 570 / 1.1 | 514 / 1.2 |
| A debit gets a new age with its money, so that it passes no read | 491 / 1.0 | 592 / 1.2 | 546 / 1.0 |
| A drain goes on until it declines someone | 508 / 0.9 | 552 / 1.2 | 589 / 1.2 |
| Both of those, and a drain leaves out the untold credits | 511 / 1.2 | 621 / 1.3 | 556 / 1.8 |
| Money is reserved for 200 ms | 491 / 1.0 | 607 / 1.4 | 497 / 1.1 |
| A place is kept for 500 ms | 473 / 1.3 | 581 / 1.2 | 510 / 1.4 |
| A holder is late only after 100 ms | 453 / 1.0 | 512 / 1.3 | 495 / 0.9 |

The last gains 5 to 9%. It was left out, since a dead shard would then hold up every hot key for that long.

**The wrong guess** was that reads starve because debits that have waited are older than the reads' barrier, and pass it. They do pass it, but there are only so many of them.
We tried the first four options before held votes stayed held. They gave 512 to 2,578, and the stricter a drain was, the worse.
A dump of the hottest row at every patrol showed why: its barrier stayed about 300 ms old whatever the rule. That is the peers' patience and two round trips. Each question told a young vote, and a barrier never lies below a told vote.

## What is left

The bound is a few drains, and a drain takes about six round trips. It is no fixed time.
At round trips of 100 ms, with clients that still resend after 100, rich accounts have a p99 of 2.8 s in virtual time. Short ones then have 8.4 s, and 6 of 22,000 requests had no answer in 15 s.
With one account in every transfer, at 1,000 a second, the p99 is 0.8 to 1.8 s at 30 ms and 3 to 5 s at 50. All were answered.
The old code had 5.6 to 7.2 s and 9 s there, and rich accounts have 0.3 and 1.3.
