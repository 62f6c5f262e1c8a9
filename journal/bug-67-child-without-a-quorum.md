# B67. A split's child without a quorum is hidden, and its parent is never repaired

**State: fixed.** An independent review found it at faa236d.

**How it showed.** During a split the child loses one node and another restarts, while the parent keeps its quorum. Just after the hand-over, half of the keys then get
`-TRYAGAIN` while `status` shows no unavailable shard and no diagnosis. `recover --lost` cures it, and no row is lost. If it happens during the copy, the split neither
ends nor rolls back, and the parent is not repaired when one of its own nodes dies.

**Cause.** `Foreman` calls a split off only when most of the child's nodes are dead, and a restarted one is alive. `Planner` skips a parent with a split under way.
`Atlas` lists only groups that own slots.

**Fix.** One dead node of the child or the parent now calls the split off. If the parent does not confirm that within a few seconds, it has handed its slots over. The split then stops counting towards the limit on tasks,
and the parent is repaired while it waits; the end of a split keeps the parent's move. `status` shows the parent as `unavailable` while its child has no quorum, and names the child, its slots and the usual cure.
The child does wait for its dead node or for `recover`, as every shard does that has one node down and another restarted.

**Tests.** The three cases of `StalledSplitTest`, and `SurveyTest.aChildWithoutAQuorumShowsInItsParent`, fail without the fix. The script passes with `after` and with `before`.

**Cost.** A split that could have ended on two nodes is rolled back. `status` cannot tell whether the slots have been handed over, so it may say `unavailable` of a parent that still serves them all, until the split is
called off; its reason says "may". The patch `stalled-repairs-block-the-others` follows the changed line.

**Review.** An independent review traced, by reading, a dead node that returns while the parent is being repaired, and a new leader of the directory in mid-wait. It found no fault. A split whose parent has an election while the directory is down waits for the directory. The script passed again on the merged code.
