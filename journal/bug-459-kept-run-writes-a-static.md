# B459: The gate passed though a kept run wrote a static field

**Found by** an independent test.

**How it showed.** An edit wrote a static field on the rare way to a goal. The gate followed the kept run through it, and passed.

**Cause.** Kept runs had a `StaticState` of their own, which nobody asked.

**Fix.** They share the search's.

**Cost.** None.

**Test.** `GoalTracesTest.aKeptRunMayNotWriteAStaticField`.
