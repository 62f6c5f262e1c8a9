# B326: after `CLIENT REPLY OFF`, Redisson got other keys' values

**Found by** an independent test. With one `skipResult()` batch among 50 calls, 3,764 of 27,827 reads gave the value of another key.

**Cause.** The node refused `CLIENT REPLY OFF`, kept the connection, and answered every command. Redisson expected one reply, returned the connection to its pool, and gave the surplus to later callers.

**Fix.** `CLIENT REPLY OFF` and `SKIP` get an error, and the connection is closed. Nothing behind them runs.

**Not chosen.** Carrying them out would hide `-REFUSED` and `-INDOUBT`, so that a write could be dropped with no word.

**Cost.** Such a batch threw before too, but its writes ran. Now they do not.

**Test.** `OrderlyCloseTest.aClientThatExpectsNoRepliesIsNotGivenAny`.
