# B447: The gate followed a run through a violation, and passed

**Found by** an independent test.

**How it showed.** After an edit, the kept run to a rare goal broke an invariant. The gate followed it, counted the goal and passed.

**Cause.** Kept runs were followed without invariants, and any other violation only counted as a goal that was not reached.

**Fix.** Invariants are tested, and a violation within the run's bounds is the check's. A system of scale n tests them at every nth step. Kept runs are still held neither to a model nor to step rules.

**Cost.** The invariants of those runs. It was not measured.

**Test.** `GoalTracesTest.aViolationOnAKeptRunIsReported`.
