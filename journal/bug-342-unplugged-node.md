# B342: one disk with a stale record stopped every election from disks

**Found by** an independent test. [The fix of B236](bug-236-stale-record.md) had caused it. One node lost the share for 4 s, and it and another restarted. The shard waited for `resume`, though an erased disk would have healed.

**Cause.** Such a node withheld its vote, and an election from disks needs every voter.

**Fix.** Its logs count as lost while the doubt lasts. That takes two new local messages, `DiskInDoubt`. The doubt is not stored, or a majority of such disks would need `recover` and not `resume`.

**Cost.** Such a disk is now the one damaged disk that a shard may have.

**Tests.** `StaleRecordTest.oneDiskWithAStaleRecordStopsNoElection`. `placement.old-disks.stale-record` covers the node's side. `store.stale-record.one-disk` demands an election of the whole store, and finds `doubted-disk-withholds-its-vote`.
