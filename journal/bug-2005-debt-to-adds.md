# A key that was always read refused its writers after a burst of adds

**Found by** an independent test. 120 clients kept reading one key in receipts. After a burst of adds had met an `MSET` across shards, every such `MSET` was refused until the readers stopped.

**Cause.** Adds that queue behind a writer are owed turns, and writers are refused until those have been taken. Only an add lowered the debt. Otherwise it went with the lock, which overlapping readers kept.

**Fix.** A writer is refused only while some add holds the key or waits for it (`RowLock.isOwedToAdds`).

**Cost.** A writer may now take a busy key at an instant when no add is there.

**Test.** `WriterAfterAddsTest`. Without the fix its last writer is never answered.
