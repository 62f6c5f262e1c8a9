# B486: `redis.asyncio` ran a large pipeline's writes up to eleven times

**Found by** an independent test, with no fault. Six pipelines each had one `INCR` and 150 MB of `SET`s. Every counter held 11. 305d4910 does the same.

**Cause.** The fix of [B247](bug-247-blocked-write.md) took redis-py to give 5 s to each piece of a pipeline, so a full node only kept the write moving. The asyncio client gives 5 s to the whole write.

**Fix.** A node holds up the write of a redis-py that has sent a plain write for at most 1.5 s from the start of its pipeline. It notices that at the next reply, which is due within 1.5 s more. Then it reads on. If more comes, there is still no room, and over 1 MiB of the client's input is waiting, the client is [evicted](bug-380-readers-are-closed.md). Its input is thrown away as fast as it comes, and it gets the line on which it gives up. A pipeline that has arrived whole is served however long that takes.

This replaces the rule of 4 MiB in 2.25 s, and the special case of [B402](bug-402-blocked-behind-its-replies.md). Redisson and go-redis did not need that rule, since the deadlines of their pipelines end as soon.

**Not chosen.**

- To treat only the asyncio client so. The two send the same handshake, word for word.
- To refuse the rest. That needs parsing, and the refusals pile up before a client that does not read.
- To read without a limit, and leave it to the general eviction. That picks whoever has given nothing back for longest, so it would hit other clients first.

**Cost.** The blocking client loses its largest bulk loads too. These are for three nodes on three cores, with the default heap, and redis-py 7.4 set to a timeout of 5 s and three retries:

| Pipelines | Before | After |
|---|---|---|
| asyncio, 6 of 150 MB | Every `INCR` ran four times | None twice, and 5 raised `InvalidResponse` |
| asyncio, 1 of 700 MB, 6 of 100, 20 of 35, 80 of 15, 40 of 10 | | None twice, and 1, 6, 14, 16 and 9 raised it |
| Blocking, 6 of 150 MB | All were served | All raised it |
| Blocking, 1 of 240 MB, 6 of 40 | | All were served |

**What remains.** The timer also fires if the network or the client's own event loop needs over 5 s for the write, or over the 2 to 3.5 s that are left. A node cannot end a write sooner than by throwing it away, and cannot hold all writes back until the end of a pipeline that exceeds its memory. It resends to Redis there too. `slow-write-runs-twice.py` shows it, and is expected to fail. Compare [B372](bug-372-stop-between-pieces.md).

**Tests.** `ClientTimerTest.aClientThatTimesItsWriteIsNotLeftBlockedInIt`, and the three after it for what must still be served.
