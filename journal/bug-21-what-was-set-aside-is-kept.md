# Stores that were set aside were deleted

**How it showed.** After a bit in the first block of two logs, `recover` gave up the last 2 of 300 acknowledged writes. The nodes then called themselves repaired, and deleted the only logs that had them.

**Cause.** `Keeper` took "every replica has caught up" for proof that the cluster has all that the old store had.

**Fix.** Nothing deletes them any more. Once the node is repaired, and in each later life, it logs a warning with each folder, its size and when to delete it. A damaged table now leaves only
the files of the damaged replicas.

**Test.** `DamageTest.awaitRepair` waited for the deletion and demanded that nothing was left. It now waits for the warning and demands the folder, which is the opposite on purpose.

**Cost.** Each damage takes disk space until an operator frees it.
