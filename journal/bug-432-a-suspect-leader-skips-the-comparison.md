# B432. A leader that was still a suspect skipped the comparison of logs

An independent test of [B23](bug-23-copies-of-running-nodes.md) found it by reading. It was then shown with the real replicas driven by hand, and not on real processes.

**How it showed.** A restarted replica won an election and was cut off before its first commit. Another shard's disks went back, unseen by their marks, and both of its voters restarted. It then served, though its log depended on a write that the other shard had lost.

**Cause.** Only an election compares a log with those of other shards, so a leader counts restarted followers only if they elected it. That rule held only for a leader that was trusted.

**Fix.** It holds for every leader of a shard, unless an operator has just forced it, and so accepted what it lacks.

**Cost.** One more election, if a needed voter restarts before its leader has been cleared.

**Test.** `LogDependenciesTest.soIsALeaderThatIsStillASuspect` fails without the fix.
