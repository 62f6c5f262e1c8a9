# B239. After `recover`, a backup's cursor was accepted across a gap

**How it showed.** An independent test took a cluster's first backup, made 20 payments, lost a shard's disks, ran `recover` and made three more. `feed --after` the backup's cursor printed none, and exited with 0.

**Cause.** A change log that is turned on leaves a gap of one number, and a cursor may name that number. The first gap was 1, and so was that of a log which began anew.

**Fix.** A gap is numbered by the clock, 16 to a millisecond, for a backup as for the feed. If the log's numbers are ahead of the clock, it leaps by up to 2^40, drawn from the machine's incarnation. No format changed, and earlier cursors hold as long as their logs do.

A leap at every gap would do without the clock, but cursors store the differences between shards, and would be longer.

**Tests.** `ChangeLogTest.butHasExpiredOnceTheShardHasLostItsDisks`, and `orHasGoneBackToBeforeTheBackupEvenIfItsNumbersAreAheadOfItsClock`.

**Cost.** None. A number can still recur if the log is lost and the clock is also set back to the very milliseconds that numbered it.
