# B141. A split that `recover` repeated committed half of a transaction in doubt

**How it showed.** An independent review of the fixes for [B68](bug-68-recover-waits-for-a-split.md) and [B140](bug-140-two-parts-on-one-shard.md) found it by reading. A transaction had a part on a parent and a part on its child, and only the parent had voted.
The child's table went back to before the end of the split, and the parent copied its rows again. The parent then committed its part, on which the child had never voted, and which might have been the credit for a debit that would have been declined.

**Cause.** A child gets all its parent's votes. In a first copy no attempt has parts on both sides, but in a later one some may. The child took the parent's yes for its own.

**Fix.** A copy leaves out the votes and the undecided rows of attempts that have a part on each side (`Splitting.forChild`). The child refuses them, like any other attempt whose vote it has lost.

**Tests.** `ReconciliationTest.aSecondCopyForAnEmptyChildLeavesOutTheVotesOnTheParentsOwnParts` and `aCopyThatIsBegunAgainAfterTheHandOverLeavesThemOutToo`. Both fail without the fix.
It was not shown on real processes. The checks of recovery missed it because they do not ask which way an attempt is decided once a table has gone back.

**Cost.** A look at each vote that is copied.
