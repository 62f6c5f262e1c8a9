# An independent test of short accounts, admission and scans

It tried the fixes of B2005, B2011, B2074, B2205 and B2262 on real processes that shared three cores, and found [B2290](bug-2290-scan-beside-short-lived-keys.md). "Before" is the code without those fixes, in one run each.

The payments ran between four to six accounts of about 20 each, on four nodes. Most runs sent each id to several nodes at once, and again after 100 ms.
A checker of its own held the record to one outcome and receipt for each id, the final balances, a counter in 30% of the payments, and the sum of each `MGET`. Each read and decline had to lie within what the concurrent payments allow, which is weaker than a serial order.

| Tried | Result |
|---|---|
| 24,857 payments in six runs, some with one id on two different payments, through 6 kills, 5 pauses, 3 splits and 3 moves | The checker found nothing. Every payment got its outcome, and no node logged an exception |
| 80 payers with round trips of 30 ms, and kills and pauses | The p99 was 4.2 s and the longest wait 14 s. Before: 7.0 and 15 |
| 250 payers on four accounts, who do not resend until 6 s have passed | A quarter of the replies were `-INDOUBT`, and about as many before |
| An `MGET` of all the accounts meanwhile | It mostly ran into its limit of 1.5 s, as before |
| `DBSIZE` and ranges beside held votes | None of 37 was refused |
| Pipelines of 15,000 `TXN`s: new, repeated, and with a node paused for 1 s | None was refused, and each took effect once. With every other id a copy, 492 got `-INDOUBT` and then committed. Before: none |
| 6,000 pipelined debits of an account with 2,000 | Just 2,000 committed |
| Scans past 40,000 overdue keys or holds, with a busy target or a split | All 100 live keys, no overdue one, and no refusal. One `SCAN` of a range took 13 s, and `KEYS` 4.7 s. Before: 5.4 and 0.6 |

**Not tried:** cuts between nodes, a shard without a majority while votes are held, debits of keys that are falling due, and forwarding in a large cluster.
