# B21. The last copy of a shard erases itself

**State: open.** An independent review found it at faa236d. Its other half, that stores which were set aside were deleted, is fixed, and described below.

**How it shows.** A node dies and is replaced. Later all three current replicas of its shard are lost, and the operator starts every node that can be started, as the
manual says. The former replica, now the only copy, erases itself, and `recover` starts the shard empty.

**Cause.** `Host` erases a replica as soon as the topology shows it as surplus, whether or not a current member is alive.

**The test.** `known-issues/run B21` runs [last-copy-is-erased.py](../known-issues/scripts/last-copy-is-erased.py), which is expected to fail.

**The fix left to try.** Erase a surplus replica only once a current member has answered, and let `recover` look at surplus replicas.

## The fixed half: stores that were set aside were deleted

**How it showed.** After a bit in the first block of two logs, `recover` gave up the last 2 of 300 acknowledged writes. The nodes then called themselves repaired, and deleted the only logs that had them.

**Cause.** `Keeper` took "every replica has caught up" for proof that the cluster has all that the old store had.

**Fix.** Nothing deletes them any more. Once the node is repaired, and in each later life, it logs a warning with each folder, its size and when to delete it. A damaged table now leaves only
the files of the damaged replicas.

**Test.** `DamageTest.awaitRepair` waited for the deletion and demanded that nothing was left. It now waits for the warning and demands the folder, which is the opposite on purpose.

**Cost.** Each damage takes disk space until an operator frees it.

**Review.** An independent review read every path that erases or renames a store. Only a draft of a salvaged log is ever deleted, and only while the old log exists. It found one way left to lose
files, through a bad sector in the manifest, and closed it ([B69](bug-69-bad-disk-is-never-replaced.md)).
