# B484: redis-py was evicted inside a MULTI, and sent its whole pipeline again

**Found by** an independent test, with no fault. Thirty clients had stopped reading. redis-py sent one pipeline of 60 transactions with large reads between them, and the first five ran three times. 305d4910 repeats them too.

**Cause.** [B486](bug-486-asyncio-pipeline-runs-again.md) evicts such a client so that its write ends before its timer. But inside a `MULTI` the node went on to the `EXEC`, and since [B482](bug-482-evicted-client-is-read-without-end.md) only as the client read. It reads nothing until its write has ended.

**Fix.** That of [B485](bug-485-evicted-writers-hang.md): the rest of the transaction is read, whatever replies wait. After its `EXEC` the input is thrown away, and redis-py gets the line on which it gives up. The finder's script passes.

**A failed attempt** (2d36ae0a). redis-py was cut off at once, inside its transaction too. That was [B498](bug-498-a-cut-loses-a-watch.md), and is undone.

**What remains.** The rest of a transaction waits for the requests before it, which a fault can delay while the timer runs. So does a rest of over 10,000 commands on a node that owes nearly all its memory. These belong to the rests of B486 and B380.

**Test.** `NoResendTest.redisPyIsNotHeldUpForTheRestOfItsTransaction`.
