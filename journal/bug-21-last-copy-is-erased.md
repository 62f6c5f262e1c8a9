# B21. The last copy of a shard erased itself

**State: fixed.** An independent review found it at faa236d. Its other half, that stores which were set aside were deleted, is described below.

**How it showed.** A node died and was replaced. Later all three current replicas of its shard were lost, and the operator started every node that could be started, as the
manual says. The former replica, now the only copy, erased itself, and `recover` started the shard empty.

**Cause.** `Host` erased a replica as soon as the topology showed it as surplus, whether or not a current member was alive.

**Fix.** A host keeps a shard's surplus replica, and names it in its reports, until the directory has had an answer from a leader among the shard's present nodes (`Keepers`). When `recover` declares a loss, the directory makes each node
that still keeps one a guest of its shard. `recover` then weighs that replica like any other, and the move that follows drops it again.

**Test.** `RestoreTest.aFormerReplicaStaysWhileItMayBeTheLastCopy`, with the present nodes lost, and with them back on empty folders. The script passes.

**Cost.** An erasure waits for two more round trips, and for as long as the shard has no leader. A declaration of loss waits until each other node has reported or has been missed. A replica of a shard that is being split is kept, but not offered to `recover`.

## The other half: stores that were set aside were deleted

**How it showed.** After a bit in the first block of two logs, `recover` gave up the last 2 of 300 acknowledged writes. The nodes then called themselves repaired, and deleted the only logs that had them.

**Cause.** `Keeper` took "every replica has caught up" for proof that the cluster has all that the old store had.

**Fix.** Nothing deletes them any more. Once the node is repaired, and in each later life, it logs a warning with each folder, its size and when to delete it. A damaged table now leaves only
the files of the damaged replicas.

**Test.** `DamageTest.awaitRepair` waited for the deletion and demanded that nothing was left. It now waits for the warning and demands the folder, which is the opposite on purpose.

**Cost.** Each damage takes disk space until an operator frees it.

**Review.** An independent review read every path that erases or renames a store. Only a draft of a salvaged log is ever deleted, and only while the old log exists. It found one way left to lose
files, through a bad sector in the manifest, and closed it ([B69](bug-69-bad-disk-is-never-replaced.md)).

A second review read `Keepers` and reran the script, and found nothing. Both cases of `aFormerReplicaStaysWhileItMayBeTheLastCopy` fail when a host erases what it should keep.
