# B2036: a library that throws or hangs in the test of `Host.offer` crashes or hangs the checker

**Found by** an independent test. `check` printed a stack trace with no verdict, or did not end.

**Cause.** The test ran while the possible moves were listed, between steps: with no `catch`, no watchdog and no agent.

**Fix.** It runs at the end of each step, under that step's guard, and the list of moves reads its answer. So the step that leads to the failure is the last of its trace, and a replay needs nothing new.

**Cost.** A replay asks every node's tests after each step, where it asked only those of the node that moved next. A search asked them all before.

**Test.** `StatelessCheckerTest.theTestOfARequestMayThrow` and `theTestOfARequestMayNeverReturn`.
