# B2181: a decline names a later op after a short balance

**Found by** an independent test. After a balance had run short, `TXN id DEL stream ADDMIN bal …` was declined for its debit, and not for the `DEL` that is false too.

**Cause.** `FundedTransaction` let the read that waits for money stand for an attempt, if only `SET`s and `DEL`s came before the debit. It took those for ops that cannot be false, which streams have made untrue.

**Fix.** The read stands for an attempt only if the debit is the first op. A later debit still waits for its money without holding a key. If that wait ends in a decline, an ordinary attempt follows, which names the first false op.

To stop skipping `SET` and `DEL` would have made all such debits hold their keys while they wait.

**Cost.** One more attempt for such a transaction when it is declined.

**Test.** `FundedTransactionTest.aDebitAfterWritesAwaitsFundsButIsDeclinedOnlyByAnAttempt`. The script that found it got `DECLINED 0` in 400 of 400 tries.
