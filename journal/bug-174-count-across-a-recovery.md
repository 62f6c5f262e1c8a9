# B174. A `DBSIZE` during which `recover` undid a split broke an assertion of the coordinator

**How it showed.** An independent test of the clients' side suspected it from the code. A test of the coordinator alone confirmed it: a parent is counted, its split is undone, and the parent then answers for the child's slots as well. The coordinator threw "shards are never joined". It has not been seen on a cluster, where the coordinator would have to be paused in mid-count during the recovery.

**Cause.** A count required that each shard's slots begin where the last one's ended. Splits keep that true, but a forced recovery can take a parent back to before its split.

**Fix.** Such a count is answered `-TRYAGAIN`, since its sum would have some slots twice.

**Test.** `CoordinatorTest.aCountDuringWhichARecoveryUndoesASplitIsRefused`. The checks that count keys have no recovery, and there the monitor `NoJoins` still demands that shards are never joined.

**Cost.** None.

**Review.** An independent review read the fix. Nobody has staged the undone split on real processes.
