# B188. An interrupted `recover` does not say that a child has lost all its keys

**State: open.** An independent test of [B186's fix](bug-186-splits-made-again-with-other-children.md) found it.

**How it shows.** Every node loses its log soon after a split, and the child's table was never saved. `recover` is killed while it makes the split again, and is run again. The child is empty, and neither run says that it had lost its slots.
The first run did name those slots as `UNKNOWN`, and said that the parent's latest writes may be lost. The keys were beyond saving.

**Cause.** Only the memory of one run's `Reconciler` knows that the topology lacked the split, and the report comes at the end.

**The fix left to try.** Say so before the split is ordered, as for a forced restart. That needs a way to tell a lost split from an ordinary one that is just ending.

**Test.** `known-issues/run B188` runs [interrupted-recover-omits-a-loss.py](../known-issues/scripts/interrupted-recover-omits-a-loss.py), which is expected to fail.
