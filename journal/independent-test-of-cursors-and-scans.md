# An independent test of cursors, exports and scans

It tried the fixes of B2044, B2180, B2181, B2260 and B2261 on real processes, and found [B2262](bug-2262-an-overdue-key-stays.md) and [B2263](bug-2263-a-former-leaders-clock.md).

| Tried | Result |
|---|---|
| 27,810 payments with `XADD` and `XTRIM`, through 2 kills, 3 splits, a move, a pause, an erased disk and 2 kills of all nodes | No cursor was refused. A chain of readers, a running one, and readers from earlier lines each had every payment once |
| A backup during each of those, then `export` and `feed` | All 10 gave the live ids and balances. Two had a line with `live_balance` |
| A cluster put back to a snapshot of its disk | A cursor from before went on. Four from the lost history got exit code 2, and no line |
| A cold copy at the same addresses, after `recover` | All of the original's cursors had expired, and its own outlasted a kill of all nodes |
| 2,443 scans beside keys that fell due or were put off, with a clock an hour ahead, one 60 ms behind, or a node dead | No wrong key. The slowest took 468 ms |
| 516 random transactions with false ops, beside short balances | Each decline named the first false op, and so did its resend |

**The rest of B2021.** [The argument](bug-2021-a-feed-that-begins-with-a-gap.md#why-the-rest-stays) holds for readers: any fix must hold some replies back. It does not show that no fix is possible.
A barrier that the shards run themselves needs no reader, and can give up after a short time, so that its mark is no start. It would stall replies for about one commit in each segment, which is 15 minutes by default.
