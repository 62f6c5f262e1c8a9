# B69. A node with a hung disk is never replaced

**State: fixed.** An independent review found it at faa236d. Its other half, a node with a bad sector, is described below.

**How it showed.** A node's syncs block, with a spare node at hand and a repair time of 15 s. After 75 s it is `down`, and its shards are still `degraded`. An ordinary
restart of a second node can then stop a shard.

**Cause.** `Roll` counts any report as health, unless the topology has just changed.

There was a second cause, which only the script showed once the first was gone. The hung node was the directory's preferred leader, and still answered heartbeats. So the leader handed the lead back to it every ten seconds,
the election failed, and each new reign began to count the node's silence from zero.

**Fix.** A host does not report while its node's disk hangs (`Context.isDiskHung`), so it is replaced like a dead node. A leader hands the lead back only to a member that has synced the log's last mark,
and each term begins with one.

**Tests.** `HostTest.aHostReportsUnlessItsDiskHangs` and `GuestElectionTest.theLeadIsNotHandedBackToAMemberWhoseDiskHangs` fail without their fixes. The script passes.

**Cost.** A disk that hangs for the repair time costs a copy of its replicas. The directory takes its node for down, so `recover --lost` no longer waits for it to fall silent. The traces
`handover-to-an-empty-disk` and `former-replicas-elect-a-leader` had an earlier hand-over, and were found anew with the same patches and violations.

## The other half: a bad sector kept its node restarting for ever

**How it showed.** Every read of one sector in one table file failed. The node stopped for its disk, started again, met the sector again, and was never repaired.

**Cause.** A failed read always counted as a fault that passes, so that a passing fault on two nodes would not cost two replicas.

**Fix.** A failed read now names its file, and the next start examines that file past the page cache. A page is bad if it fails five times in two seconds, while the folder's `owner` file can be read each
time. The file is then set aside, and replaced with a copy in which the bad pages are filled with ones. That is plain damage, which [costs one replica](bug-01-damage-costs-one-replica.md).

**Tests.** `DataFolderTest.aFileThatAStartCanNeverReadIsSetAside` and `aFileThatTheScrubCanNeverReadBecomesDamageToOneDisk` failed before the fix. They put a link to a folder in the file's place. A
first form of the second passed without the fix, because RocksDB noticed the wrong size. The script, which fails the reads of one real sector, passes.

**Cost.** A start after a failed read may take two seconds longer. The repair leaves two folders for the operator to delete.

**Review.** An independent review found that the ones did not always count as damage. If they began at a record of the manifest and reached its end, they passed for a torn record, so RocksDB went back to an older
state, in which it deletes the files that it does not know. A record that could not fit in its block is now damage, and the table is set aside whole. `DataFolderTest.aBadSectorAtTheEndOfTheManifestIsNotTakenForATornWrite`
failed before that.

**Review of the hung disk.** An independent review read the fix and found no fault. The fix gave `StatusTest` a race, since the repair time now runs from the hang; see [the changed tests](changed-tests.md). The script passed again on the merged code.
