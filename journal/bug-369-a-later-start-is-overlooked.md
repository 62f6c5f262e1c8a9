# B369: the look at the witness overlooked later starts

**Found by** an independent test of the fix of [B341](bug-341-directory-vouches-alone.md).

**How it showed.** While the directory was frozen, a shard's nodes were stopped, snapshot and started, and confirmed a write. Their disks went back, and the directory woke without its mounts. All was healthy, and the write was gone.

**Cause.** After the directory has vouched for a disk, its node compares the witness's marks. `DiskMarks.madeElsewhere` kept only those of starts that the disk knows.

**Fix.** It also keeps an unknown start that is later than the disk's previous one. A start is on its disk before it is recorded, so such a one has run on a later state of the disk.

**What failed.** The first attempt compared with the present start's serial. Its unit test passed, but real processes still lost the write: serials follow the clock, so the present one is the highest.

**Cost.** None is known.

**Test.** `RestartCheckTest.aDirectoryThatLacksALaterStartDoesNotVouchAlone`.
