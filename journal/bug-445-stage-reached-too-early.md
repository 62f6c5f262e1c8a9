# B445: The gate passed a stage that was out of reach

**Found by** an independent test.

**How it showed.** A staged search went from "down" to "up again". After an edit the link never came up again, and the gate passed.

**Cause.** The kept run of B314 counted a stage's goal wherever it held, even before the earlier stages had ended.

**Fix.** The goal of a stage counts only in that stage, as in the search.

**Cost.** None.

**Test.** `GoalTracesTest.theGoalOfALaterStageDoesNotCountBeforeThatStage`.
