# B473: a woken original made its copy count as an old disk

**Found by** an independent test. 305d4910 does not have it.

**How it showed.** A node was paused, and a copy of its folder took over at a new address and caught up. The original woke for 4 s, in reach of the witness only. All nodes then restarted, another one on an erased disk.
Nothing served, and `status` called the copy's disk old and advised `recover`. No write was lost.

**Cause.** The original put further marks of its start in the witness, which the copy has only up to the moment of copying. The copy's next start was behind those, though leaders had refilled it since.
A disk that was erased or found old stops comparing earlier marks once the directory has logged it. A copy that was current did not.

**Fix.** It then stops comparing them too, up to the start from which it was copied. Its replicas counted as lost, so it holds nothing that those marks could outdate.

**Rejected.**

- To cover all earlier starts, as for an erased disk. That would bring [B471](bug-471-a-copied-folder-misses-no-start.md) back.
- To let a replaced process record no marks. They are how a clone learns that its original confirmed writes during the last lease.

**What is left.** A snapshot at the original's own address and path keeps its logs, so for it such marks are real evidence. If its original wakes, and it restarts before they are pruned, it counts as old and is refilled. This is from reading, and was not run.

**Test.** `CopiedMarksTest`. The tester's script passes on real processes.
