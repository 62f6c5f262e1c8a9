# B249: pipelines outlasted the 3 s after which Redisson and go-redis resend them

**Found by** independent tests. Behind a refusal, 14,378 of 251,182 replies came after 3 s, the latest after 11.3 s.

| Cause | Fix |
|---|---|
| The 2.25 s behind a failure applied only once a write had run, and not while one was waiting | They apply from its arrival |
| Requests that were already at the coordinator kept their long deadlines | The connection sends `Store.EarlierDeadlines`, which never leaves its node |
| A shed client's `TXN` that was answered early still counted as its oldest, so the next request's time did not start | A request is the oldest until it is answered |
| After a pause, the look-ups of [the first fix of B250](bug-250-tryagain-for-a-committed-txn.md) ran one after another. A second check saw 501 of 91,451 replies late, by up to 2.6 s | They are gone |
| A request that the socket had shed did not count as a failure (found by reading) | Calls behind one are due 2.25 s after their arrival |
| A healthy pipeline may simply take longer than 3 s | For these two libraries, calls are due 2.25 s after their arrival, less the time that it takes to refuse the input behind them |

**Why libraries are told apart.** On the wire, a pipeline that will be resent is the same as a bulk load. Timing all from their arrival would refuse `redis-cli --pipe`, and the long pipelines of Jedis, Lettuce and redis-py, which are safe. So `ClientLibrary` goes by the library's name, and [takes a nameless client that opens with two `PING`s for Redisson](bug-346-ping-is-taken-for-redisson.md).

**Not chosen.** A second deadline in `Store.Request`, which would have changed a pinned record and seven stored traces.

**Cost.** A pipeline of those libraries gets `-REFUSED` beyond 2.25 s of work, even if its timer was raised or its resends are off, which the node cannot see. So does that of another nameless client that opens with `PING`.

**Not covered.** A library that is set not to announce itself. A `KEYS` that takes over 5 s, behind a write in a pipeline of redis-py.

**Tests.** `ReplyTimeTest.everyReplyIsOnTime` and `behindAFailureAPipelineWithAWriteEndsWithinThreeSeconds`; `ClientTimerTest`; and with the real Redisson, `DefaultSettingsTest.oneThatCannotEndInTimeIsCutShort`.
