# B135. Old disks served a shard that had gone to nodes which they took for absent

**State: fixed where at most one of the directory's nodes is new to the old disks. The rest is [B26](bug-26-former-nodes-that-are-cut-off.md), met by the directory.** The fix for [B73](bug-73-two-old-deaths.md) caused it, and an
independent review of that fix found it.

**How it showed.** Nodes 6 and 7 of eight are marked absent, and five disks are saved. The two return and take the shard, and the directory moves from nodes 3, 4 and 5 to 3, 4 and the new node 8. Nodes 0, 1, 2, 3 and 5 then go back
in place, cut off from the rest. Only node 3 had a replica by then, so this is within the promises. Node 0 answered with an old value. Before B73's fix it would have waited for nodes 6 and 7.

**Cause.** The argument counted on three witnesses: one damaged, one silent, and one that tells of the return. But an old disk does not wait for a witness that joined later.

**Fix.** The absent nodes use up the one silence that is allowed: a restart does without them only if every other node has answered. So that a third death does not block restarts for good, it too is now marked absent.
Absent nodes are asked like any other.

**Tests.** `AbsencesTest.itThenWaitsForEveryOtherNode` failed before the fix. So did the script with the argument `one`, which now gets `-TRYAGAIN`. B73's script still heals, on nine nodes.

**Cost.** In a cluster with absent nodes, a further dead node blocks a restart of the directory until it has been repaired away and marked, as it did before B73's fix. `status` then names the absent nodes too, though
it is enough to start the other one.

**What remains.** If two of the directory's nodes are new, and the third and all other nodes that the old disks know go back together, there is no witness. The old disks then see just what they would see after a power cut on
the day of the snapshot, when nodes 6 and 7 were dead, and B73 demands that they serve then. So only undoing B73's fix would close it. That was not done, since its outage follows any two old deaths, while this takes six disks that
go back in place and a partition. The operator's own cure for B73, to remove the dead nodes and add new ones, is open to B26 with three such disks.

**The test of the remainder.** `known-issues/run B135` runs `former-nodes-and-returned-ones.py`, which is expected to fail.

**The cure.** The argument above assumed that all memory is on the nodes' own disks. [The witness](witness-files.md) is not, and `GrownClusterTest.formerNodesDoNotServeAShardThatHasGoneToNodesWhichTheyTookForDead` has taken the place of the script.
