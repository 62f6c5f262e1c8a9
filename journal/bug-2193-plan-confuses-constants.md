# B2193: a plan takes pieces with constants that look alike for the same

**Found by** an independent test of [the fix of B2038](bug-2038-constant-is-copied.md), which made it a false pass. A plan about `till(FAST)` was accepted with a check of `till(SAFE)`. The two constants had no fields.

**Cause.** Constants are noted when a search reads them, and plans are verified before any search.

**Fix.** The identity of a piece includes, for each immutable object with no `equals` of its own, the static fields that hold it. They are sought in the source files of its class and its superclasses. Nothing is remembered, so this changes no later check.

**Not chosen.** To verify again after the searches: a remembered pass runs none. To compare such objects by identity: two pieces that are each given a `new Config(3)` would differ.

**What is left.** Constants that look alike and are declared in another file, or are held only inside a static collection, are still confused.

**Test.** `PlanConstantsTest`.
