# B26. Former nodes on old disks that are cut off serve old data

**State: fixed for copied files. No fix is possible for disks that go back in place.** An independent review found it at faa236d.

**How it showed.** Three founders are replaced by three nodes that join, and are drained and removed. They then start together on disks from before the joins, cut off from
the real nodes. They answered with an old value, and confirmed a write that the cluster does not have.

**Cause.** Their disks, their description and the messages that they got were just what they would have after a power cut on the day of the copy.

**The partial fix.** A node now [knows a copied folder](bug-24-replaced-processes.md), and a shard with a majority of them waits for `recover`. `RestoreTest.copiesOfMostFoldersServeOnlyOnAnOperatorsWord` shows it.
Nodes that do serve in this way [stop as soon as they hear better](bug-04-removed-nodes-return.md).

**Why the rest cannot be fixed.** After a snapshot of a block device, every byte that a node can read is what it would be after that power cut, and so is every message. Only the clock differs, and a power cut may last for any time.
So the nodes serve in both cases or in neither, and a restart of all nodes on their own disks must stay unattended. [former-replicas.md](former-replicas.md) has more.

**The test.** `known-issues/run B26` runs `former-nodes-that-are-cut-off.py` with disks that go back in place, and is expected to fail.

**Review.** An independent review reran the script with copied files: the former nodes neither answer nor write. It saw the test fail when every folder has the same place.

**The cure.** The argument above assumed that all memory is on the nodes' own disks. [The witness](witness-files.md) is not, and `GrownClusterTest.removedFoundersThatReachNoRealNodeDoNotServe` has taken the place of the script.
