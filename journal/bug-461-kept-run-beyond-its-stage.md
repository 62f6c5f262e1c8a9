# B461: A kept run blamed code beyond the bounds of its stage

**Found by** an independent test.

**How it showed.** An edit tightened the bounds of a last stage. The gate reported a violation that needs more timers than those allow.

**Cause.** Kept runs pool the budgets of their stages ([B314](bug-314-partial-gate.md)), and since B447 they report violations.

**Fix.** A violation counts only if each stage has kept to its own budget.

**Cost.** A violation on a kept run that copies an earlier stage's message may be left for the search to find.

**Test.** `GoalTracesTest.aKeptRunBeyondTheBudgetOfItsStageBlamesNobody`.
