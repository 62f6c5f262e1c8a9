# B32: a pass was remembered after its input had changed

**How it showed.** A suite that reads its workload with `new Scanner(Path)` stayed `remembered` while `--all` failed. [A review](review.md) had also seen, on paper, that a build just after
the start of `check` could store old passes under a new hash, and `staysFixed` passed on a trace that no longer meant anything.

**Cause.** The list of outside inputs named the readers of files, and not the ways to name one. The first look at the class files came after the suites were loaded. `staysFixed` asked only that nothing broke.

**Fix.** Any use of `java.nio.file`, archives, the network or unseeded random numbers keeps a suite from being remembered. No verdict is kept if a class file is newer than the process.
A replay in which no step is possible is undecided, an undecided replay stays so after it diverges, and `staysFixed` fails on both.

**Tests.** `StaleVerdictsTest.codeWithAnyOtherInputIsNeverRemembered` and `aBuildBeforeTheFirstLookAtTheClassesShows`, and `StaleTraceTest`.

**Cost.** Class files dated in the future keep verdicts from being remembered.

## A trace that was stale in part

**How it showed.** A message changed and the bug stayed. The old trace no longer reached the bug, and `replay` exited with 0. A renamed promise of progress was not judged at all.

**Cause.** A replay that had left its trace and broken nothing counted as a pass. A fix and an unrelated change both make a replay diverge, and only the bug itself tells them apart.

**Fix.** A replay holds only if it comes to its last step just as before, and takes it. Otherwise `replay` is inconclusive, with exit code 3. If a patch of the trace's name puts the bug back,
`staysFixed` plants it and requires the trace to catch it, however the replay diverges without it. If there is no patch, the replay must hold. A trace whose promise of progress is gone is undecided.

**Tests.** The last three of `StaleTraceTest`. The case that was kept under `known-issues` no longer shows the bug.

**Cost.** The trace of a fix that changes earlier steps needs its patch, and a plain `replay` of it exits with 3. Planting the store's 34 bugs added about 100 s to the tests on four busy cores.
`OldBugsTest` still does the same through the launcher.

**What a pass means.** Without a patch, it says that this one run no longer breaks its promise. Whether another run does is for the check itself to say.

**Review.** An independent review reran the script, which passes, and read `Retelling`, `Relapse` and `staysFixed`. It found no way to a pass for a trace that has strayed. It wrote no new attack.
