# B69. A node with a hung disk is never replaced

**State: open.** An independent review found it at faa236d. Its other half, a node with a bad sector, is fixed, and described below.

**How it shows.** A node's syncs block, with a spare node at hand and a repair time of 15 s. After 75 s it is `down`, and its shards are still `degraded`. An ordinary
restart of a second node can then stop a shard.

**Cause.** `Roll` counts any report as health, unless the topology has just changed.

**The test.** `known-issues/run B69` runs [bad-sector-or-hung-disk.py](../known-issues/scripts/bad-sector-or-hung-disk.py), which is expected to fail.

**The fix left to try.** Let a node's report say whether its disk hangs, and count a node as dead once it has hung for the repair time.

## The fixed half: a bad sector kept its node restarting for ever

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
