# A fair Apache Ignite

**Problem.** A comparison is worth little if the rival runs other work, under another clock, or badly set up.

**The same load, not a copy of it.** A small door speaks the ledger's four commands and calls Ignite 2.18. So the generator, its timing, its resends and
its audit are `bench`'s own classes, unchanged. Every run has native persistence, WAL mode FSYNC, two backups and FULL_SYNC.

**Where Ignite has it easier.** A journal entry doubles as the record of its id, and ids never expire. Reads may come from a local backup, which is not
linearizable. The door sits inside a server. It gets a closed-loop priming for the JIT. A ladder ends before its first timed checkpoint, or soon after.
**Where harder.** It has one door, and a resend goes back to it, where it joins the first copy.

## Tuning

Transfers a second in closed loop, about as skewed as the ledger, in the last 10 s of 30. Eight cores of their own, and a real disk, on a busy machine. One run each.
The base is three servers, 256 partitions, one embedded door, 32 threads, 32 stripes, G1, and pessimistic locks taken in one order.

| Change | /s | Change | /s |
|---|---|---|---|
| None, first and last | 858, 899 | Thick client | 662 |
| **32 partitions** (kept) | **1,025** | Thin client | 448 |
| That, with no archive and 256 MiB segments | 924 | Three doors, 12 threads each | 720 |
| Entry processors | 853 | Six servers | 300 |
| Optimistic, serializable | 596 | Eight stripes | 667 |
| Run at the busier account's primary | 551 | Syncs wait 0.1 ms for company | 743 |
| The parallel collector | 830 | A thread of its own for syncs | 317 |

Entry processors and running at the primary are in e469310, and were then removed. The rest are flags of `bench-ignite`.

**These cores were nearly full, and the JIT was still at work.** That counts against more processes, so on 32 cores the order may differ. Checkpoints were not tuned.

## Batching

A transfer holds its accounts for several syncs in a row: each primary and backup syncs its rows, and then its commit record, which we found no way to turn off.
So the hottest account sets the limit. An application can avoid that by putting all waiting transfers into one transaction, and locking server by server.
That is no longer a transaction for each request, and it needs one door for all writes, but it is several times faster, so the figures show both.

| Batches at once | Closed loop, 100 open for each | p99 ms at 2,000/s | At 4,000/s |
|---|---|---|---|
| One | 2,352 (optimistic: 2,266) | 447, 93 | 147, 87 |
| **Two** (kept) | 4,045 | 44, 49 | 49, 200 |

The waits are from crowded cores, with data in memory and 1 ms added to each sync.

## Wrong guesses

- The first door locked the accounts before it looked at the id. Resends then queued for the hot keys, and 600/s offered gave 23/s. Now a resend stops at its id.
- A rising load of 40 s was to warm it up. At 300 a second that is too few transactions, and runs began seconds behind.
- Half an hour of tuning on cores shared with other work was thrown away: rates of 280 to 860/s followed the neighbours, and optimistic locking seemed twice as fast.
