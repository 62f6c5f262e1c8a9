# B136. Each election kept a new node waiting for its share

**State: fixed.** An independent review found it.

**How it showed.** On an overloaded machine, `PlacementTest.newNodesGetTheirShareButNotAtTheCostOfAnOperatorsMove` once ended with the last node `up`, holding nothing, and no move under way after 60 s.

**Cause.** A join ends the 30 s for which the balancer keeps still, but each new leader of the directory began them again. That run did not record its elections, so this cause is inferred from the code.

**Fix.** A new leader goes through the directory's receipts, and keeps still only if the last request that bears on it would have made it.

**Test.** `CalmTest.theNodeGetsItsShareAtOnce` failed before the fix. `PlacementTest` is unchanged.

**Cost.** If the last such request was a join, an `undrain` or an unpinning, a new leader balances at once.
