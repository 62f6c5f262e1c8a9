# A survivor in the middle of a copy died at each `recover`

**How it showed.** A node was copying a shard when the other two were lost. Its table had new balances beside old undecided transfers, so each `recover` killed it with a broken assertion. A large
value could also differ from its outline.

**Cause.** A copy replaces rows in place, and relies on the log to bring the rest up to them. A forced restart ends that log, and nothing knew that the table was not yet exact.

**Fix.** The table stores the latest position of any rows that it has copied. `recover` prefers any replica that is exact, and otherwise says that writes may be lost in part. A table that is restarted below that
position marks itself as torn, in a row that the other replicas copy too. A leader of such a table first does what a child does that adopts half a copy: it drops the undecided attempts and the large values that do
not fit their outlines, and counts its keys again. It keeps the votes, so that no other shard decides differently.

**Tests.** `TornTableTest`, `ReconciliationTest.aTornTableIsMendedBeforeItServes` and `SurvivingReplicasTest.aReplicaInTheMiddleOfACopyIsOnlyTheLastResort`.

**Cost.** Such a shard reads all its keys before it serves.

**What remained.** Its keys were from two different times, and a large value that was overwritten in between was gone. The earlier state is now kept whole: see [B388](bug-388-half-a-copy-has-half-a-transfer.md).
