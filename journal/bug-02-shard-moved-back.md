# Old disks took over a shard that was moved back to them

**How it showed.** A shard moved from nodes 0 to 2 to nodes 3 to 5. The first three went back to disks from before that, and the shard was moved back to them. They elected
a leader from the old log. Clients saw thousands of stale reads, and the old value won for good with every shard `healthy`. No current replica had been damaged.

**Cause.** After a restart, all the members of a log together are a quorum, once the topology lists them. The topology listed the three as guests of the move, and their
own logs said that they were the members. Nothing compared the two.

## One rule for this and for [the table that is ahead](bug-03-table-ahead-of-its-log.md)

**A replica's vote or acknowledgement counts only for a log that holds every commit which that replica has evidence of.** Raft takes the replica's own log as that evidence. But the
log is the thing that may be old, so the evidence now also comes from outside it, as a `Floor`: the replica's table, and the topology.

The floor travels in the `Witness` that every answer already carries, and the candidate or leader tests its own log against it. So one test covers polls, votes, hand-overs, commits and the confirmation of reads.
A test at the voter would have missed a deposed leader that wakes beside two old disks, since it asks for no vote. Nothing depends on noticing that files were copied.

**Fix.** Each order to change members has the topology's epoch, and the log stores it with the members. When the move ends, the topology stores the same number as the group's `membersEpoch`, and every host passes
it to its replica. A log with a lower epoch is obsolete. The answer to the order now names its epoch too. Otherwise a late answer to an earlier order for the same nodes could
have set a floor that no log reaches.

| Other option | Why not |
|---|---|
| Report the log's index and term up to the directory | Four contracts and their models would have to produce a number that only Raft knows |
| Use the position of the shard's last write before the move | An old log with an uncommitted tail can be as long |
| Erase a replica that was a member and is now a guest | It closes only this route, and deletes data on a guess |

**Tests.** `store.former-replicas.moved-back` restores all three disks in place just as the move back begins. With the floor taken out it finds the bug; the trace is `old-disks-take-a-shard-back`.
Both modes of the script that first showed it pass.

**Cost.** The formats of the topology, the log and the peers' messages changed. Every answer from a replica is a few bytes longer.

**What remained.** Until the topology showed that a move had ended, the nodes that it was leaving could go back together and elect a leader. That is [B146](bug-146-old-members-elect-in-mid-move.md).

**Review.** An independent review did not break this with 33 power cuts during moves and splits, or with new seeds. It found that the fix could hang `recover`. A forced restart took its epoch
from the topology alone, and so could fall below a floor that its own log had set. It now keeps the higher of the two, and a group whose trusted logs are below a floor can be forced again.
`SurvivingReplicasTest` has the second half, and the review's script passes.
