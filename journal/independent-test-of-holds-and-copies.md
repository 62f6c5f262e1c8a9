# An independent test of holds, ingested copies and combined writes

Clients that were written from the manual recorded what they sent and got, on real processes that shared four crowded cores. So no wait here means anything.

## Found

All four lose money, and none needs a fault. They came from trying odd orders of commands. The runs under faults found nothing.

| Bug | What happened | State |
|---|---|---|
| B890 | A pipeline shares one commit, and a hold ends only after it. So `EXPIRE hold -1` with `SET hold 1` or `DEL hold` behind it destroyed the money, which came back if they were sent one by one. A `GET` there saw the overdue hold | Fixed, and tried again |
| B891 | The same in one `TXN` or `MULTI`: a void, and then a new hold of that name, committed and gave nothing back | Fixed, and tried again |
| B892 | A target expired 20 ms before its hold. A read of the hold added the money to the overdue target, which was then deleted: 13 times of 15 | Fixed, and tried again |
| B893 | After that fix, a void by `EXPIREAT hold 0` or `EXPIRE hold -1` still did so, since the time 0 is before the target's: 15 times of 16 | Fixed, and tried again, also with 2,400 voids at the target's time through pauses and a kill |

`EXPIREAT hold 0` was also answered before the money was back. That is fixed. A plain `EXPIRE hold -1` still is, which the manual allows.

## What held

| Promise | Trial |
|---|---|
| What is left of a hold comes back once. No capture or read finds it after its time, and none misses it before. A resend gets the same outcome, and each line of a history adds up | 26,000 holds of 30 ms to 6 s, with captures at the deadline, voids and new times. Leaders were paused and killed, and all nodes at once, with two splits and a move. 9,000 more followed the first three fixes |
| The sweep ends each hold once | 32,000 holds fell due during a split and a leader's death |
| A void's money is back when it is answered | 13,000 voids, each followed by a debit that needed that money. Some ran beside other work on the account, and through kills and pauses |
| A backup keeps holds | One with 85 open holds summed exactly. Restored on other shards, it had the right balances and numbers of lines |
| Guards, rights, wrong types, values of 1 MiB and extreme times | About 200 single commands |
| A copy is exact | One shard of 300,000 keys and 130 MB, under overwrites, deletions and expiry. Seven copies, to an erased folder, an older one or a new node, were struck while a table file was being built: four in the second file. The receiver was killed or paused, or the source killed. The receiver then led, and every key, the count, three ranges and 500 times were compared |
| A combined write happens once, and never if refused | 67,000 `MULTI`s of six counters, counted for each client, with 666 refusals while majorities were paused. Also 23,000 of two counters with disconnects and failing neighbours, and 17,000 `MSET`s beside `DEL` and `MGET` |

## The changed tests

No fault test lost an assertion, a limit or its seed. Three things were looser:

- `VerbsTest` repeated its `GET` after `up`, so it no longer showed that `up` returns only once the shards serve. That is undone.
- `SameAsRedisTest` bears two refusals. It can fail wrongly, though seldom, if a write in doubt lands in the repeated episode. It also resent an `INCRBYFLOAT` and a `DEL` that were in doubt, which is fixed.
- `WriteRules` lets a key with an expiry, and its target and stream, change at any time. It leaves the time to the shard's model.

Reading `HoldsTest` showed no race.

## Not tried

Wrong clocks, cut links, power loss, full disks, `recover`, the feed, an upgrade from the last release, and a kill within an ingestion itself. The copies were not tried again after the day's last changes.
