# B502: `check` crashes if `goal-runs.zip` is a folder

**Found by** an independent test of [B314](bug-314-partial-gate.md)'s fix.

**How it showed.** `check` ended with an exception before it had run any check.

**Cause.** For a folder the JDK finds no file system, and says so with an unchecked exception. `GoalRunArchive` caught only the `IOException` of a damaged file.

**Fix.** Whatever is not a regular file is ignored with a note, like a damaged archive. `--save-goal-runs` leaves the folder alone, and fails with "Is a directory".

**Test.** `GateTest.soIsAFolderInItsPlace`.
