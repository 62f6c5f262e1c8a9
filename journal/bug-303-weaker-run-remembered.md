# B303: A timed check that failed passed on unchanged code

**Found by** an independent test.

**How it showed.** `check X --time 20s` found a broken step rule. After one run without the clock, or without step rules, it said `remembered`.

**Cause.** An exhausted search stood for every effort. But under `--time` random runs go first, which apply step rules and exceed the bounds on messages.

**Fix.** An exhausted search stands for a timed one only if it was timed too, with the same seed and with step rules. To demand this only of checks with rules would have missed the wider bounds.

**Cost.** The first gate after an untimed run, or after a gate that was called off or fell short, runs the exhaustive checks again.

**Test.** `StaleVerdictsTest.anExhaustedSearchCountsAgainstTheClockOnlyIfItMadeTheSameRandomRuns`. It replaces a test that asserted the bug.
