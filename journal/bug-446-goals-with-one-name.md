# B446: The gate took a goal for its namesake

**Found by** an independent test.

**How it showed.** A mark and a goal had one name. An edit put the goal out of reach, and the gate passed.

**Cause.** What had been reached, and the kept runs of B314, went by the name alone.

**Fix.** `Goals` numbers namesakes, as in "a refund (2)": first goals, then stages, then marks. To refuse them would have broken checks that work.

**Cost.** None.

**Test.** `GoalTracesTest.aGoalDoesNotStandInForItsNamesake`.
