# A debit that lacks funds holds nothing

**Problem.** The hottest accounts begin near their floors, and return there. A debit that escrow could not cover waited in the lock's queue, while its credit stayed undecided on another hot account.
That account's reads then waited for it, and held back every later vote, so its own escrow grew and its debits waited too. Waiters wounded each other to break cycles.
On real machines, a one-core leader with the hottest shard's share marked 280,000 waits and 218,000 wounds in 620,000 votes, with a median of 200 ms. The slower a round, the worse it gets.

**The rule.**

1. A prepare says whether its debit may await funds. If so, and the debit would have to wait for money, it is refused with `LACKS_FUNDS` (`FundsManager`). That aborts its other parts.
2. Its coordinator notes the key as short (`ShortKeys`). This transfer, and the next 64 from that key, first send `AwaitFunds` (`FundedTransaction`). That is a read of the debit, so it holds nothing anywhere.
3. The shard queues those by age (`FundsQueue`). When the money is there, it reserves it for up to 100 ms and says so at once, with no sync and no confirmation. The attempt then runs as ever.
4. If all the credits in hand cannot pay the queue, the row drains. All that has come so far runs to its end, while younger credits are voted on and logged, but not told.
5. A debit that exceeds the balance and all told credits is declined as any read would be. The coordinator records that under the id.

All of it is advice, but for the decline, which is an ordinary read. So the shard's model treats `AwaitFunds` as a `Read`, and `RowLock.admits` still guards every floor.
`participant.refines-shard.funds`, `participant.progress.funds` and `coordinator.refines.funds` check it.

**Its reach.** A decline must name the first false operation. So a debit waits this way only if nothing but `SET`s and `DEL`s of other keys come before it. Any other queues for its lock. Since streams those can be false too, so [only a first debit is declined by the read](bug-2181-a-decline-names-a-later-op.md).

[Locks with lanes](lock-lanes.md) gave the rule this form, and [an id has since got one place](one-place-for-a-debit.md) in the queue. The figures below are of its first one, which refused a debit only once, and only on a row with three holders.

## Measured

`./piecewise steps --aged 0 --round 2000 --sync 2000 --link 500`: 40,000 transfers a second from the opening balances, in virtual time with free processors. One run of 40,000 transfers for each of two seeds.

| | p50, ms | p99 | p99.9 | Wounds for a commit |
|---|---|---|---|---|
| Before | 14.4; 17.6 | 62; 101 | 140; 144 | 0.05; 0.12 |
| **The rule** | 14.5; 14.6 | 53; 43 | 70; 59 | Under 0.005 |
| Before waiters were let go from a row without holders (946e9d39) | 14.5; 14.8 | 47; 46 | 59; 60 | Under 0.005 |
| That, draining whenever a debit waits, and holding back all but the oldest credit, as the prototype does | 181; 560 | 701; 1,041 | 807; 1,161 | Under 0.005 |

## What failed

These grafts (1ac22ea9) were tried first, with rounds of 3 ms. Some are unsafe, and were meant as upper bounds. The seeds differ more than most variants do.

| | p99, ms, for two seeds |
|---|---|
| As it was | 93; 265 |
| Adds wound each other only after a patrol | 150; 157 |
| A decline holds no lock | 91; 226 |
| A doubtful debit is refused without a log entry, and its retry gets the debit's vote before it sends the other parts | 247; 328 |
| That, with the debit's vote told before it is logged | 198; 104 |
| That, and a decline holds no lock | 280; 94 |

**The wrong guesses** were that a decline which holds nothing needs a new model, and that debit-first is the heart of the cure. Our reading is that the credits matter as much: the old queue withheld their *votes*, so each paid its sync after the drain,
and kept its own debit undecided for that long. The parts of the rule were not measured apart.
