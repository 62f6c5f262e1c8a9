# B498: an evicted redis-py sent its `EXEC` without its `WATCH`

**Found by** an independent test of [B484](bug-484-evicted-pipeline-runs-twice.md)'s fix, which caused it. 305d4910 has it too, since it closes any evicted client. A confirmed `INCRBY` was overwritten by a transaction that had watched its key.

**Cause.** That fix cut redis-py off inside any transaction. But only a lost connection makes it forget that it watches, and `InvalidResponse` does not. A program that repeated the failed read reconnected unseen, and so did the health check of `redis.asyncio` over TLS.

**Fix.** Under a `WATCH`, redis-py is evicted as any client is: it keeps its connection, and everything is refused until the transaction ends. A pipeline that watches is never sent again, so B484 does not return.

**Test.** `NoResendTest.butItIsNotCutOffUnderAWatch`.
