# B188. An interrupted `recover` does not say that a child has lost all its keys

**State: fixed.** An independent test of [B186's fix](bug-186-splits-made-again-with-other-children.md) found it.

**How it shows.** Every node loses its log soon after a split, and the child's table was never saved. `recover` is killed while it makes the split again, and is run again. The child is empty, and neither run says that it had lost its slots.
The first run did name those slots as `UNKNOWN`, and said that the parent's latest writes may be lost. The keys were beyond saving.

**Cause.** Only the memory of one run's `Reconciler` knows that the topology lacked the split, and the report comes at the end.

**Fix.** `recover` says before it orders such a split that the topology lacks it, and that the child's keys may be gone. It prints each repair and each decided transaction as it learns of it, and no longer at the end.

**Test.** `RecoverTest.splitsThatOnlyTheTablesRememberGetTheirOwnChildren` requires the line. The script that found the bug, which kills `recover`, now gets it from the first run.

**Cost.** The line cannot know whether the child's table has survived, and may also be printed for an ordinary split that is just ending. With `--json`, these lines go to the standard error as well.
