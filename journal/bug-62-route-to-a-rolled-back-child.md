# B62. A node kept a route to a child that `recover` rolled back

**State: fixed.** An independent review found it at faa236d.

**How it showed.** Parent and child were lost just after one coordinator had learned of the split, which `recover` then rolled back. With all shards `healthy`, that node
answered `-TRYAGAIN` for the child's slots until it was restarted.

**Cause.** `Coordinator` merged each new map into its own, so it could never drop a route that only it remembered.

**Fix.** A map from the node's host replaces the coordinator's slots. Only newer news of a shard's nodes is kept. A recovery always changes the topology, so this also reaches a node that was away meanwhile.

Such a coordinator could also cut an attempt into two parts that now belong to one shard. A shard has one vote for an attempt, so its yes to one part passed for the other, and it committed half.
A shard now refuses an attempt that has another part in its own slots ([B140](bug-140-two-parts-on-one-shard.md)).

**Tests.** `CoordinatorTest.aRouteThatTheNextTopologyLacksIsDroppedButNewerNodesAreKept` and `ReconciliationTest.anAttemptWithTwoPartsOnOneShardIsRefused`.

**Cost.** If the topology changes for another reason between a hand-over and the directory's record of it, a coordinator has to learn the child's route from the parent again.

**Review.** An independent review read the fix and reran the script, and found no fault in the routes.
