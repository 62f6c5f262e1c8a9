# B68. `recover` never ended if a splitting shard or its child had lost all replicas

**State: fixed.** An independent review found it at faa236d.

**How it showed.** A shard that was itself made by a split lost its three nodes during its own copy. Each `recover` timed out, and the shard's slots never took a write again.
It also timed out if a child's three nodes were lost just after the hand-over, although a replica of the parent still had every row.

**Cause.** `recover` waits for a receiving child. That got no new nodes, and was dropped only when the parent answered `CallOff`. An emptied parent owns no slots until
reconciliation, so it does not take that order. A parent that has bequeathed answers only once the child has.

**Fix.** The directory gives a receiving child whose nodes are all removed new ones, as it does a lost shard, and the split goes on under a new epoch. `recover` forces the child empty, and then its parent.
The parent copies the rows that it has, by the steps that already repeat a split which the topology has lost. That closes both routes, so `CallOff` is unchanged. Letting a parent without slots answer it
was the other option. But that parent cannot store that the split is off, and a deposed leader from before it had its slots would give the same answer.

**Tests.** `RecoverTest.aSplitEndsThoughItsParentAndItsChildAreLost`, and `ForemanTest` for a lost child of a parent that lives.

**Cost.** Such a split is now finished, where it was rolled back. `recover` counts the child as an empty shard, so it may list transactions in its slots that the parent still has.
Attempts that were undecided at the hand-over are not copied a second time; they are listed if the slot that names their part is the child's.

The script for the lost parent passes. In a run on seven nodes that lost the child just after the hand-over, `recover` ended, and all 1,000 keys that were read came back from the parent's one replica.

**Review.** An independent review reran the script, and found that a second copy could give the child a vote that was not its own ([B141](bug-141-a-child-inherits-a-wrong-vote.md)).
