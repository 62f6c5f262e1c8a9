# B32: a pass was remembered after its input had changed

**How it showed.** A suite that reads its workload with `new Scanner(Path)` stayed `remembered` while `--all` failed. [A review](review.md) had also seen, on paper, that a build just after
the start of `check` could store old passes under a new hash, and `staysFixed` passed on a trace that no longer meant anything.

**Cause.** The list of outside inputs named the readers of files, and not the ways to name one. The first look at the class files came after the suites were loaded. `staysFixed` asked only that nothing broke.

**Fix.** Any use of `java.nio.file`, archives, the network or unseeded random numbers keeps a suite from being remembered. No verdict is kept if a class file is newer than the process.
A replay in which no step is possible is undecided, an undecided replay stays so after it diverges, and `staysFixed` fails on both.

**Tests.** `StaleVerdictsTest.codeWithAnyOtherInputIsNeverRemembered` and `aBuildBeforeTheFirstLookAtTheClassesShows`, and `StaleTraceTest`.

**Cost.** Class files dated in the future keep verdicts from being remembered.

**Left.** A trace that is stale only in part still passes `staysFixed`. A fix also makes later steps impossible, so the two cannot be told apart without the bug.
For the store's traces, `OldBugsTest` puts each bug back.

**Review.** An independent review reran the script, which passes. `known-issues/run B32` shows what is left: a message changes, the bug stays, and the old trace replays with exit code 0.
