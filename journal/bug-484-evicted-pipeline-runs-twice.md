# B484: redis-py was evicted inside a MULTI, and sent its whole pipeline again

**Found by** an independent test, with no fault. Thirty clients had stopped reading. redis-py sent one pipeline of 60 transactions with large reads between them, and the first five ran three times. 305d4910 repeats them too.

**Cause.** [B486](bug-486-asyncio-pipeline-runs-again.md) evicts such a client so that its write ends before its timer. But inside a `MULTI` the node went on to the `EXEC`, and since [B482](bug-482-evicted-client-is-read-without-end.md) only as the client read. It reads nothing until its write has ended.

**Fix.** A redis-py that has sent a plain write is evicted in the same way inside a `MULTI` as outside, [but not under a `WATCH`](bug-498-a-cut-loses-a-watch.md). Its input is thrown away, and it gets the line on which it gives up. It then sends nothing on another connection, so the reason for [B405](bug-405-eviction-runs-half-a-multi.md)'s rule does not apply to it.

**Not chosen.** Only to read on, as [B485](bug-485-evicted-writers-hang.md) does. The rest of a transaction also waits for the requests before it, which a fault can delay while the timer runs.

**Cost.** Such a client's evicted transaction raises `InvalidResponse`, which leaves it in doubt, where it got `-REFUSED`.

**Test.** `NoResendTest.redisPyIsNotHeldUpForTheRestOfItsTransaction`.
