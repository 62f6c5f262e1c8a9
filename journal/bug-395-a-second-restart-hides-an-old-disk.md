# B395: a second restart hid that a disk was old

**Found by** following a lead from an independent test of the fix of [B369](bug-369-a-later-start-is-overlooked.md).

**How it showed.** The directory's nodes lost the share, and were cut off. A shard's nodes started, confirmed a write, and went back to snapshots from before that start. Each was started, killed after 2.5 s, and started again. All disks passed as current, and a read got the old value.

**Cause.** An unknown start in the witness counted only if it was later than the disk's previous one. That assumed that the previous start had read the witness, but it had been killed first. A start that goes by the witness alone had the same hole: it ignored all starts below the one that the directory had logged.

**Fix.** Every mark in the witness that the disk lacks counts against it, on both paths. A disk that was found old is excused from all earlier starts once its new one is logged, so it is not refilled twice.

**Cost.** If `resume` has passed a disk that was in fact old, a restart before the witness has dropped the evidence now finds it old.

**Tests.** The cases marked B395 in `RestartCheckTest`.
