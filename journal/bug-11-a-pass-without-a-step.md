# B11: under `--time`, checks passed after no step, and plans called samples exhaustive

**How it showed.** `check --time 60s` exited with 0 and printed 46 checks as `exhaustive` that had all run out of time, four of them
after no step. The passes were remembered.

**Cause.** An exhaustive search counted as scouted even if the time had ended the scouting. A run counted even if the time ended it before
its first step, and so did the runs that only looked for a stage's starts. The plan printed each check's declaration, and not its result.

**Fix.** A run counts only if the time did not end it, and a deep search needs one such run of its last stage. A cut-off exhaustive search is a sample
only if all its scouts ran, and only if time or memory ended it: one that gave up on a large model is inconclusive. A search that has yet to reach any
one of its goals is inconclusive; before, one reached goal was enough. The plan prints the verdicts. Old passes are dropped, since the checker's classes are in their key.

**Tests.** `StoppedEarlyTest`, and `CheckAndReplayTest.aPlanPrintsWhatItRestsOn`. One test of `AgendaTest` expected `SAMPLED` of a search that had missed its goal.
It now expects `INCONCLUSIVE` of that one, and `SAMPLED` of the same search without the goal.

**Cost.** A short `--time` ends as inconclusive more often. The searches themselves are the same.

**Review.** An independent review reran the script, which passes, and read each way to a verdict, for libraries too. It found no pass without a run.
