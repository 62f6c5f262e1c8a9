# B2205: A thread that stood still refuses a request before its time

**State: fixed.** [The suite under stalls](tests-under-stalls.md) found it.

**How it showed.** While threads stalled for up to 0.8 s, one transfer of `StockClientsTest.jedisWatchLoopsLoseNoUpdate` got `-REFUSED` after 0.749 s. A request on a healthy cluster is withdrawn only after 1.5 s.

**Cause.** A shard answers `BUSY` at once if it is overloaded, and after 500 ms if the request has queued for a key. The coordinator gives up in the first case, and tries again in the second.
It told them apart by whether the round had lasted ten ticks. But a thread that stands still counts no ticks. Its own other attempts hold their keys meanwhile, so its stall also causes the wait.
On waking it heard `BUSY` for a round of no ticks, and gave up. The 0.749 s was the length of the stall.

That path was found by reading. The failed run kept no marks, so it is not proved that it took this one.

**Fix.** A round that began over 100 ms ago by the node's elapsed time has queued, too. Elsewhere in the coordinator, ticks that are missed only make it wait longer.

**Cost.** After a stall, a shard that really is overloaded gets one more attempt of each request.

**Test.** `DeadlinesTest.thatHoldsIfThisThreadStoodStillMeanwhile` fails without the fix. The test that showed the bug then ran twelve times under stalls of 550 to 800 ms, and no transfer was refused early.
Its last `MGET`, which it sends once and does not time, was refused in one of those runs. Two such stalls in a row outlast a request's 1.5 s.
