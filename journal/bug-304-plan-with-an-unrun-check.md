# B304: Under JUnit a plan passed though one of its checks never ran

**Found by** an independent test.

**How it showed.** A violated refinement check was in `by(…)` and not in `checks()`. All tests passed.

**Cause.** `CheckTests` supposed that another suite ran it.

**Fix.** `CheckTests.of` has a test for each check of a plan, on request or not. To trust any suite that lists the check would not do, since that suite may have no test.

**Cost.** A plan over several suites runs their checks again, unless they are filtered out, as `StorePlanTest` does.

**Test.** `UnrunWorkTest.aCheckThatOnlyAPlanListsIsRun`.

**What a second independent test found (B367).** The second JVM missed a plan's check if the suite overrode `find`. `Suite.checkOf` now looks in the plans.
