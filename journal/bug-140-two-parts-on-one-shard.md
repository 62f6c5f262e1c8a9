# B140. After `recover` had undone a split, a shard committed half of a transaction

**How it showed.** It came to light with the fix for [B62](bug-62-route-to-a-rolled-back-child.md). A coordinator that still knew of the split cut an attempt into two parts, whose slots now belonged to one shard.
One part arrived and was committed, although the other never was.

**Cause.** A shard has one vote on an attempt. Asked about the other part, even by itself, it gave the yes that it had cast on the first.

**Fix.** A shard refuses an attempt that has another part in its own slots (`Voting.hasAnotherPartHere`). The coordinator tries again, in one part once it has the new topology.

**Test.** `ReconciliationTest.anAttemptWithTwoPartsOnOneShardIsRefused`, which fails without the fix.

**Cost.** A look at the attempt's slots for each prepare. No coordinator knows of a split before it is durable, so only a forced recovery leads to this refusal.

**Review.** An independent review found a second way in which one vote passed for two: [B141](bug-141-a-child-inherits-a-wrong-vote.md).
