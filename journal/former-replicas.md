# Former replicas on old disks

**The problem.** An independent review moved a shard and the directory off nodes 0, 1 and 2, and then restored those nodes' folders from before the move.
The three elected a leader and served the old data. Clients saw stale reads, a lost `COMMITTED` and one id with two outcomes, in 6 of 6 tries with the real
nodes running, and in 2 of 3 with one folder restored at a time. If the false directory then made more changes than the real one had, the real nodes stored a
merged topology in which some slots had no owner, and could not start again.

The cause is the rule that [all members together are a quorum](suspects.md), which lets a group recover from a power cut. It assumes that at most one
*member* has an old disk, but the list of members is on those same disks. The record that a replica was retired went back with them.

## Options

Only the last was built. The others were rejected by argument.

| Option | Judgement |
|---|---|
| Ask the other nodes once at the start, and wait a second | It narrows the window, but a partition opens it again |
| Do not start a replica until its topology is confirmed | It needs no change to Raft. But a node that restarts while the directory is down could not rejoin a healthy group, and a replica has to run in order to be erased |
| Let only the directory confirm a topology | The directory has the same problem, and with one of its nodes away after a power cut no shard would serve |
| Hear from a majority of the nodes | A majority may consist of the three former nodes and one that missed the move. To exclude that, every move would have to wait for a majority of all nodes |
| **A restarted replica counts only once a recent topology lists it** | Chosen |

A replica's votes and acknowledgements now carry a flag, `listed`. A replica that is neither trusted nor listed counts towards no quorum. It can still be brought up
to date by a trusted majority, so an ordinary restart does not wait for anything new. Its host sets the flag on either of two proofs: the directory's leader has
confirmed the topology to this start, or all nodes but one that may hold replicas have answered this start with theirs.

**Why all but one is enough.** Three former members form a quorum only if none of them remembers the move. At most one current member has a damaged disk. So either the
group has three new nodes, of which two remember, or it kept the damaged one and has two new nodes, which both remember. One of those two answers.
That needs every member that a move keeps to know of it, which was not so until [B180's fix](bug-180-a-member-that-missed-a-move.md).

**The price.** After a restart of the whole cluster, two absent nodes now keep every shard waiting, where before only their own shards waited. An operator was needed for
those shards in any case, and `recover` ends both waits. In a cluster of hundreds of nodes this will be the usual outcome of a full power cut. A tolerance that grows with the
cluster would cure that, but we could not prove one safe, and chose the rule that we could.

## Two holes in the first version

**A group that once had one member.** An independent review restored one folder of a cluster that had grown from one node to three, and read a stale value. The topology did list the replica, but its log named only itself,
and one node is all the members. The same happened after a recovery that left one survivor. The flag now also says whether the topology has other members, and if so a replica whose log names only itself does not stand.
The review proposed to compare the two lists in general. That would stop a group after a power cut late in a move, when the log is rightly ahead of the topology. `store.former-sole-member` finds the hole in 6 runs.
[The epoch of the last move](bug-02-shard-moved-back.md) has since replaced that part of the flag.

**A sole member that gained only one node.** A second review grew a group from one member to two, and restored the first node while the second was down. The exchange lets one node stay silent, so the restored node served stale reads.
The check had missed it because it always grew the group to three. `store.former-sole-member.pair` finds it in 31 runs. The host of a sole member now waits for every node that may hold replicas.

**Nodes that an old disk has never heard of.** Three former nodes that know only each other completed their exchange in milliseconds, though the real directory was within reach and would have contacted them a few seconds later. In three tries a client got 61 to 102 stale reads each.
A restarted node now waits three seconds before it relies on that exchange, and the directory contacts a node after two silent seconds, where it waited for six. The same three tries then had none. This only narrows the case below, and no promise rests on it. It delays a restart of the whole
cluster by up to three seconds. A founder's first start does not wait.

The same review planted two bugs in the exchange that no check found, because we had deleted the check of the older roll call along with that mechanism. `placement.topology-sync` now finds them, in 28 and 492 runs.

## What cannot be cured

Let a cluster of three nodes be copied, then grow by three, and move everything to the new nodes. Restore the old three, with a configuration that lists only themselves, and
cut them off. Their disks, their configuration and every message that they receive are the same as if the power had failed on the day of the copy, when they must serve.
No rule can act differently in the two cases. The [promises](../docs/promises.md) name this case.

What can be limited is the harm when the two halves meet. News of a topology now carries a fingerprint of the whole, and a host stores nothing that does not arrive at
that fingerprint. This replaced the test for a gap between epochs, which it includes. The directory likewise takes back only a topology that descends from its own.
The fingerprint covers each entry's epoch and nodes, so a diverged history passes only if it has overwritten every entry in which the two differ. This part has a unit test and no check.

## Why we had missed it

- **The checker.** The only check with real hosts and real logs had four nodes and two damaged disks. There a group cannot leave more than one node behind, and the defect needs
  three old disks. The checks of retirement had no crashes. `store.former-replicas` has six nodes and searches in stages. It found the defect in the old code after 212 runs,
  in 32 s on three cores. Its trace is long, since it includes both moves.
- **The audit** damaged one node at a time, and never drained a node.
- **Our own reasoning.** [placement.md](placement.md) says that an erased replica counts as a damaged disk of the old group. We did not carry that into the promises, which
  spoke only of current replicas, and `status` called a node `up` on any other node's word.

**A wrong guess.** We first wanted to withhold the flag from an incoming replica whose disk dates from an earlier stay on that node. But during a joint configuration that replica is needed
after a power cut, so one old disk could have stopped a move for good. The promises instead counted a damaged node against every shard that it was given before it was `up`. That [was not enough](bug-02-shard-moved-back.md).
