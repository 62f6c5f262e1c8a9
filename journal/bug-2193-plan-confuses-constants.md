# B2193: a plan takes pieces with constants that look alike for the same

**Found by** an independent test of [the fix of B2038](bug-2038-constant-is-copied.md), which made it a false pass. A plan about `till(FAST)` was accepted with a check of `till(SAFE)`. The two constants had no fields.

**Cause.** Constants are noted when a search reads them, and plans are verified before any search.

**The first fix.** The identity of a piece included, for each immutable object with no `equals` of its own, the static fields that hold it. They were sought in the source files of its class and its superclasses. That missed constants in other files and in collections, and those of monitors.

**Not chosen.** To verify again after the searches: a remembered pass runs none. To compare such objects by identity: two pieces that are each given a `new Config(3)` would differ.

**Fix.** Code can tell two objects that look alike apart only if it reaches one of them in a second way, which for a piece is a static field. So two such objects are the same if they are equal, or if no static field leads to either.
`StaticObjects` follows the static fields of all initialized classes of users, but not through the checker's own objects: a piece that is kept in a constant does not make constants of all it holds.
That goes for lambdas and monitors too. A plan no longer heeds what searches have noted.

**Cost.** Each factory is called twice, which shows the objects that it did not make. The static fields are followed only if two of those look alike, and once for a plan. Verifying a plan now loads the agent.

**A wrong guess.** The agent was first loaded only when it was needed. But loading it links each lambda anew, with another class, so pictures from before and after would differ.

**Test.** `PlanConstantsTest`. Without the fix, 16 of the 1,000 twisted plans of `SoundPlansTest` pass while their whole fails.
