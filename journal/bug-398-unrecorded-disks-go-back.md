# B398: disks that were refilled without the directory could go back unnoticed

**Found by** reading: [the design](disk-marks.md#who-records-a-start) names the gap.

**How it showed.** While the directory was down, a shard's three disks were erased and refilled in turn, and snapshot. A write was confirmed 5 s later. The disks went back, and served the old value, though the witness was sound.

**Cause.** A copied, erased or old disk may be a trial copy, so it writes nothing to the witness. At its next start, the lack of any mark against it passed for proof.

**Fix.** If the record lacks the last start of such a disk, it vouches for nothing. A copied or erased disk is then in doubt, as behind [a stale record](bug-236-stale-record.md), until leaders have brought it up to date or `resume` is run. An old one makes its replicas lost again, since `resume` must do nothing for it.

**Not chosen.** To let such a disk write once a leader has cleared it: a recovered trial copy has leaders too, and would make the live disks seem old.

**Cost.** If most of a shard's disks are in that state and restart together, the shard waits for `resume`, or with old disks for `recover`.

**Tests.** The cases marked B398 in `RestartCheckTest`.
