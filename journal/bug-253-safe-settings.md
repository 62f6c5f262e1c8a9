# B253: the manual's safe settings were not safe

**Found by** an independent test, with the real clients.

| Client | What happened | Cause | What is safe |
|---|---|---|---|
| Redisson | Half of a `REDIS_WRITE_ATOMIC` batch was applied | It sent the second half on a new connection | `IN_MEMORY_ATOMIC`, which sends all at once |
| node-redis | An `EXEC` ran without its `WATCH` | With a password, it sends its queue before the `ready` event on which the manual had it disconnect | Disconnecting on `error` |
| redis-py | 6 of 12 payers paid twice | It raises `WatchError` for a lost reply, and `transaction()` tries again | A loop that looks at the error's `__context__` |

**Fix.** [An orderly stop](bug-251-stop-tears-a-multi.md) now waits 5 s for open transactions, and the manual has the last column. ioredis's row had the same gap for `MULTI`.

**What failed.** node-redis's `reconnectStrategy`. Version 4.5 asks it only after the first new connection has failed, so the new test tore a `MULTI` with it.

**What no server can cure** is a client that goes on over a new connection after a crash, a cut or those 5 s. [B261](bug-261-resend-on-a-new-connection.md) has the proof. The first programs therefore still fail, with their old settings.

**Test.** `SafeSettingsTest` breaks the connection of five real clients, in a pipeline, a `MULTI` and a `WATCH`. redis-py's loop was tried by hand, under the cuts that showed the bug. go-redis was not run.
