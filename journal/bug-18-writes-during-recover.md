# Writes that were acknowledged during `recover` were lost

**How it showed.** Two nodes were lost just as a split ended. The child's survivor had its slots, the parent's survivor did not know that it had given them up, and the topology showed the split as under way.
The restarted parent served those slots until it was first inspected, and hundreds of writes that it acknowledged meanwhile were deleted with its stale rows.

**Cause.** Only the topology stops a parent that has gone back, and only the parent could tell the directory that a split had ended.

**Fix.** `recover` restarts the child of such a split first. If the child owns its slots, the command reports the end of the split to the directory in the parent's place. It restarts the parent only once every survivor's topology shows
that, or once the child is seen to have no slots. The parent is then fenced from its first moment, also if the command is interrupted. The rest is the ordinary repair of a split that a table has lost.

We did not make every restarted shard wait for reconciliation. That needs a durable mark in each table, and stops shards that have no split.

**Test.** `RecoverTest.aParentThatHasForgottenItsSplitTakesNoWritesForItsChild`.

**Cost.** Such a parent is restarted a few seconds later.
