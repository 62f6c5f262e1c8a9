# B2170: a timer whose earliest time is after its latest passes the checker

**Found by** an independent test, as a lead. Such a handler passed its checks. On a node it throws, which halts the node.

**Cause.** The checker fires a timer at any time, and so never looked at the range.

**Fix.** It throws the same `IllegalArgumentException`.

**Cost.** One comparison for each timer.

**Test.** `ContextContractTest`, the clause `A_TIMER_NEEDS_A_RANGE`.
