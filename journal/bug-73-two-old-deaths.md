# B73. Two old deaths turn a restart into a lasting outage

**State: fixed where six live nodes remain that were never absent, and open in smaller clusters.** An independent review found it at faa236d.

**How it showed.** Two nodes die, one after the other, and their replicas are made elsewhere. All is `healthy`. Then two or three of the directory's nodes restart together
on intact disks. The directory, and each shard with two replicas on those nodes, stay `unavailable` until `recover` is run. Among hundreds of machines, two are nearly
always dead.

**Cause.** `TopologySync` waits for all but one of the nodes that *may* hold replicas. A node that was repaired away stays such a node for ever, unless the operator
removes it.

**Fix.** Each member now has a *presence*, which `Absences` keeps. When two or more dead nodes hold nothing, the directory marks them `ABSENT`, and `TopologySync` does not wait for those, if no other node is silent.
A node that reports again becomes `RETURNING`, and is awaited again. Once every node of the directory has stored that, it is `RETURNED`, and may hold shards.

**Why that is safe.** The plain form of this fix is not. An old disk may call two nodes absent that have since returned and taken its shard, and the [argument](former-replicas.md) needs
one of those two to answer. So the directory's nodes answer for them. The directory is only ever given to nodes that were never absent, and an old disk does without the absent only if all others have answered. One of the three may have joined since, and one may have a
damaged disk, but the third tells of the return, and from then on the returned nodes are awaited. If two have joined since, that is the remainder of
[B135](bug-135-absent-nodes-had-no-witness.md). The host of a sole member, and a folder whose founding is unconfirmed, still wait for absent nodes. This is an argument only: no check has enough nodes to reach an absence.

**Tests.** Three of the first four cases of `AbsencesTest` fail without the fix; the other shows the limit below. The script `two-old-deaths.py`, on twelve nodes, healed 7 s after the restart.
`OldDeathsTest` has that case on eight real nodes, and fails without the fix.

**Cost.** Members have one more field, so folders are in format 5. A node that was absent never holds the directory again: `move` refuses that, and a repair of the directory needs a spare that was never absent,
or a new node. Six traces were edited to name the new field, and `NodeTest` expects the new format. A forced recovery puts a new directory on such a node only if too few others survive.

**What remains.** So that the directory keeps its spares, a node is marked absent for the first time only while six others are up that never were. A smaller cluster still needs `drain` and `remove` for its dead.
Some limit is needed. Of five nodes, let two be absent, return, and be given the directory and the shard, and then restore the other three and cut them off. They see what they would see after a power cut. So either
they wait, or the two that returned can never replace a node of the directory, which then has no spare at all.

**The test of the remainder.** `known-issues/run B73` runs `two-old-deaths.py` on six nodes, which is expected to fail.

**The fix left to try.** Let the operator choose that loss of spares in a small cluster. Or let the directory take one returned node, which the argument allows as it allows one new node; a cluster of five would then keep a spare for one
death, though not for a second.

**Review.** An independent review broke the first form of the argument on real nodes, which is [B135](bug-135-absent-nodes-had-no-witness.md). It also made `recover` prefer nodes that were never absent (`RecoveryAdminTest`). By reading, it found
no harm in an era that begins without the absent nodes, since `recover` itself knows nothing of absences. Absences alone never leave fewer than six nodes for the directory, but they are never undone, so a cluster whose nodes keep dying and returning
tends towards six. From there on it has this bug again. If four of the six then die or are removed, the directory has no spare until a node is added, and while one of its nodes is dead, no node completes its return.

**The cure.** The argument above assumed that all memory is on the nodes' own disks. [The witness](witness-files.md) is not, and `OldDeathsTest` has taken the place of the script.
