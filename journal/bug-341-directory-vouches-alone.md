# B341: a directory without the witness vouched for old disks

**Found by** an independent test of [the fix of B236](bug-236-stale-record.md). The directory's nodes froze, a shard's folders went back to that moment within one boot, and the directory woke without its mounts. 316 writes were gone.

**Cause.** The directory answered from its own marks, and a node that it has answered never read the witness.

**Fix.** Every start also compares its disk with the marks in the witness.

**Cost.** One read in each start, and up to 2 s if the share hangs. If the node cannot read it either, it goes on, as in [B243](bug-243-the-last-record.md).

**Test.** `RestartCheckTest.aDirectoryThatLacksTheLatestMarksDoesNotVouchAlone`.
