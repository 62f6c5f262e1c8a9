# B67. A split's child without a quorum is hidden, and its parent is never repaired

**State: open.** An independent review found it at faa236d.

**How it shows.** During a split the child loses one node and another restarts, while the parent keeps its quorum. Just after the hand-over, half of the keys then get
`-TRYAGAIN` while `status` shows no unavailable shard and no diagnosis. `recover --lost` cures it, and no row is lost. If it happens during the copy, the split neither
ends nor rolls back, and the parent is not repaired when one of its own nodes dies.

**Cause.** `Foreman` calls a split off only when most of the child's nodes are dead, and a restarted one is alive. `Planner` skips a parent with a split under way.
`Atlas` lists only groups that own slots.

**The test.** `known-issues/run B67` runs [child-without-a-quorum.py](../known-issues/scripts/child-without-a-quorum.py), which is expected to fail. It depends on a race,
and covers the fault after the hand-over. The script's argument `before` shows the other.

**The fix left to try.** Send `CallOff` as soon as any node of the child or the parent is dead; the parent ignores it if it is too late. Show unborn children in `status`,
with the usual diagnosis.
