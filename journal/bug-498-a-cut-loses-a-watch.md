# B498: an evicted redis-py went on outside its transaction

**Found by** an independent test of the first fix of [B484](bug-484-evicted-pipeline-runs-twice.md), which caused it. A confirmed `INCRBY` was overwritten by a transaction that had watched its key. 305d4910 does that too, since it closes any evicted client.

**Cause.** That fix cut redis-py off inside any transaction, on the belief that it then gives up. But `InvalidResponse` does not make it forget that it watches, so a program that repeated the failed read reconnected unseen. And over TLS, `redis.asyncio` sees the close before the line, and retries on a new connection.

**A failed attempt** (7b536193). It was cut off only in a `MULTI` without a `WATCH`. A `MULTI` that `redis.asyncio` sent command by command then ran its credit without its debit.

**Fix.** The special case is deleted. redis-py keeps its connection until its transaction ends, as any client does, and nothing of that runs.

**Test.** `NoResendTest.butItIsNotCutOffInsideIt`.
