# B249: pipelines outlasted the 3 s after which Redisson and go-redis resend them

**Found by** independent tests. Behind a refusal, 14,378 of 251,182 replies came after 3 s, the latest after 11.3 s.

| Cause | Fix |
|---|---|
| The 2.25 s behind a failure applied only once a write had run, and not while one was waiting | They apply from its arrival |
| Requests that were already at the coordinator kept their long deadlines | The connection sends `Store.EarlierDeadlines`, which never leaves its node |
| A shed client's `TXN` that was answered early still counted as its oldest, so the next request's time did not start | A request is the oldest until it is answered |
| A healthy pipeline may simply take longer than 3 s | For these two libraries, calls are due 2.25 s after their arrival, less the time that it takes to refuse the input behind them |

**Why libraries are told apart.** On the wire, a pipeline that will be resent is the same as a bulk load. Timing all from their arrival would refuse `redis-cli --pipe`, and the long pipelines of Jedis, Lettuce and redis-py, which are safe. So `ClientTimer` goes by the library's name, and takes a nameless client that opens with `PING` for Redisson.

**Not chosen.** A second deadline in `Store.Request`, which would have changed a pinned record and seven stored traces.

**Cost.** A pipeline of those libraries gets `-REFUSED` beyond 2.25 s of work, even if its timer was raised or its resends are off, which the node cannot see. So does that of another nameless client that opens with `PING`.

**Not covered.** A library that is set not to announce itself. A `KEYS` that takes over 5 s, behind a write in a pipeline of redis-py.

**Tests.** `ReplyTimeTest.everyReplyIsOnTime` and `behindAFailureAPipelineWithAWriteEndsWithinThreeSeconds`; `ClientTimerTest`; and with the real Redisson, `DefaultSettingsTest.oneThatCannotEndInTimeIsCutShort`.
