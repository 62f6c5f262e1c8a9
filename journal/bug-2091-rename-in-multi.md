# RENAME in MULTI was judged by the state before the transaction

**Found by** an independent test. `MULTI; PERSIST hold; RENAME hold x; EXEC` aborted, and so did an `EXEC` whose watched key had become a hold, in place of null.

**Cause.** The read that precedes a rename was false of a hold or a stream, and that ended the `EXEC` before its watches or its earlier commands counted.

**Fix.** That read (`KeyReads`) now holds of any key. The conditions are ops of the transaction, at the place of the rename. If the values are too large to read or to move, the watches are still checked before the error is given.

**Cost.** A rename has up to two more ops. One that fails for its type takes two requests, where it took one.

**Test.** `ExecRepliesTest`: `aKeyThatIsNoLongerAHoldIsRenamed`, `aTouchedWatchComesBeforeTheTypeOfASource` and the tests around them.
