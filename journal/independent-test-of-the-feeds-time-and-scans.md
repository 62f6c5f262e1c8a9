# An independent test of the feed's time, and of scans

It tried the fixes of [B2263](bug-2263-a-former-leaders-clock.md) and [B2290](bug-2290-scan-beside-short-lived-keys.md) on real processes that shared three cores, and found [B2291](bug-2291-scan-beside-holds-whose-targets-end.md).

**The feed.** Three clients wrote on one shard and across shards, with a retention time of 20 s. Each `feed` without a cursor had to have every write that was sent after its printed time, and acknowledged before it began.

| Tried, once each | Result |
|---|---|
| Splits, a child's split, changes of leader, pauses of one node and of all, a feed that lapsed and began again, and a backup with a split | No feed lacked or repeated a write |
| A leader whose clock was 30 s behind or ahead, while it led and afterwards. A restart of all, and `recover` from one node | The same |
| The folder `backed-up` of c8f9d869, with no load | It had the 34 old lines and each new one, and a time after the upgrade |

With no fault, the time was 5 to 10.1 s after the last write that was left out. After faults it was up to 20 s.

**Scans.** Each had to list the keys that were there throughout, among them leases that were put off across shards in their last 40 ms. It could list none of the short-lived keys that was absent or overdue throughout.

| Tried | Result |
|---|---|
| 379 whole scans, by `KEYS`, `SCAN` and ranges, beside locks, keys of 1 ms, times in the past, holds, and writes across shards. Some ran through a split, a pause and a kill | No key was missing, and none was wrongly listed |
| `KEYS` as 20,000 holds on one account fell due | It had just the 200 live keys, after 2.3 s, and all the money was back |
| Holds whose targets fall due with them | B2291 |

**`FeedStartTest`,** by reading. Its cases ask for the same lines as before, and the lower bounds on the time are the true ones. Two slips would pass:

- The exact time has become a range of two ticks, and `NOW` is on a tick's edge. So a time that is always one tick later passes, though it could then be 15 s late.
- Both logs have the same count, so taking one log's count for another's passes. That would make the time too early.

**Not tried:** cuts between nodes, a feed that a full disk ends, `--follow`, scans beside wrong clocks, and what a `FLUSHALL` leaves under load.
