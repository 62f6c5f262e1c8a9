# B473: a woken original made its copy count as an old disk

**Found by** an independent test. 305d4910 does not have it.

**How it showed.** A node was paused, and a copy of its folder took over at a new address and caught up. The original woke for 4 s, in reach of the witness only. All nodes then restarted, another one on an erased disk.
Nothing served, and `status` called the copy's disk old and advised `recover`. No write was lost.

**Cause.** The original put further marks of its start in the witness, which the copy has only up to the moment of copying. The copy's next start was behind those, though leaders had refilled it since.
A disk that was erased or found old stops comparing earlier marks once the directory has logged it. A copy that was current did not.

**Fix.** It then counts as having every mark of the earlier starts that it knows. Its replicas counted as lost, so it holds nothing that those marks could outdate.

**What failed.** The first fix raised `coversBelow` past the start from which the disk was copied. That also hid unknown starts with lower serials. An independent test showed [B471](bug-471-a-copied-folder-misses-no-start.md) again, for originals that had restarted before they were moved.

**Rejected.**

- To cover all earlier starts, as for an erased disk. That is the same mistake.
- To let a replaced process record no marks. They are how a clone learns that its original confirmed writes during the last lease.

**What is left.** A snapshot at the original's own address and path keeps its logs, so for it such marks are real evidence. If its original wakes, and it restarts before they are pruned, it counts as old. With another disk lost, the shard then waits for `recover`, where 305d4910 serves.
To cover those marks once the lease is outwaited was not built: a replaced process may still acknowledge its leader's writes, and the marks are what shows that the snapshot lacks them. It would have to wait until leaders have cleared all the snapshot's replicas. `woken-original-ages-a-disk-clone.py` is expected to fail.

**Test.** `CopiedMarksTest`. The finder's script passes on real processes.
