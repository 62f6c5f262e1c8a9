# A bad sector kept its node restarting for ever

**How it showed.** Every read of one sector in one table file failed. The node stopped for its disk, started again, met the sector again, and was never repaired.

**Cause.** A failed read always counted as a fault that passes, so that a passing fault on two nodes would not cost two replicas.

**Fix.** A failed read now names its file, and the next start examines that file past the page cache. A page is bad if it fails five times in two seconds, while the folder's `owner` file can be read each
time. The file is then set aside, and replaced with a copy in which the bad pages are filled with ones. That is plain damage, which [costs one replica](bug-01-damage-costs-one-replica.md).

**Tests.** `DataFolderTest.aFileThatAStartCanNeverReadIsSetAside` and `aFileThatTheScrubCanNeverReadBecomesDamageToOneDisk` failed before the fix. They put a link to a folder in the file's place. A
first form of the second passed without the fix, because RocksDB noticed the wrong size. The script, which fails the reads of one real sector, passes.

**Cost.** A start after a failed read may take two seconds longer. The repair leaves two folders for the operator to delete.
