# B403: the rest of a refused `MULTI` ran as single commands

**Found by** an independent test of the first fix of [B378](bug-378-noauth-reruns-a-pipeline.md). A user was deleted and made again while redis-py sent transactions. 239 credits ran without their debit.

**Cause.** `MULTI` and the debit got `-NOAUTH`. The user came back, the node logged the connection in again, and the rest ran outside any transaction. A client with no login could meet the same when `default` was turned off and on, and any client when `-multi` was set.

**Fix.** The node logs nobody in again. And once `MULTI` is refused for lack of rights, every write gets the same refusal until the next `EXEC`, `DISCARD`, `MULTI` or login.

**Cost.** A client that gives up at the refused `MULTI` must send one of those before it can write. Redis would run its writes.

**Test.** `RefusedMultiTest`.
