# B197. A restart waits for a dead node to which a move had been aimed

**State: fixed,** first for [one dead newcomer](local-restarts.md#the-dead-newcomer), and then for any number. An independent test of the core found it.

**How it shows.** A node that holds nothing is dead, a move to it is accepted, and the shard's three nodes restart. The shard stays `unavailable` until that node starts, or is given to `recover --lost`. No data is lost.

**Cause.** Since [B146](bug-146-old-members-elect-in-mid-move.md), restarted members wait for each node that a move is bringing in, as their disks cannot show that the move never began. And a new leader of the directory took no node for down in its first five seconds, however long it had been dead.

**What was tried.** A move that begins only once the leader has heard each newcomer spares the nodes that were long dead, and no others. It was taken out again, since the long traces of two older bugs that lost data no longer ran as they had, and there was no time to search for new ones.
To log in the topology that a move's order has been given would spare all moves that never began, and no others.

**With no other spare.** A later independent test showed that one dead newcomer was still awaited, if it had been the only spare for a dead member. The directory named it only as it aimed the move anew, and found nothing to aim at.
It now aims back at the old members, the dead one included, if most of them run. That move ends at once and drops the guest, so nobody new is excused. It does the same for the directory's own move.
`store.electors.no-spare` finds the bug when `no-way-back-without-a-spare` puts it back.

**The directory's own move.** A directory that is out could not give up on its newcomer. Each of its members now does so by itself, once neither the directory nor the newcomer has answered for 15 s (`DirectoryGuestDetector`).
It does that only for a move with a single guest, so that all members choose the same node. As for a shard, that node alone knows of a change only if most members' disks have gone back unseen.
`store.electors.directory` found the stall before the fix, and `directory-awaits-its-dead-newcomer` puts it back. `DirectoryGuestTest` has the guests that must be awaited.

**Two dead newcomers** can have committed by themselves, and disks cannot show that they never got a vote. So a move now has two witnessed stages, from the cluster's version 2 on.
In the first the directory only asks the log's leader to bring the newcomers up to date. Once it has, the directory records the order in the topology (`MoveOrders`), and only then gives it.
A restart waits for no guest that an order has never named.

| Other option | Why not |
|---|---|
| Send the first stage through the participant and the table, like the order | It needs no row there and no promise, so it would only have grown three models. It goes through the node's agent |
| Give the order at once, and let the leader hold the joint mark until its own topology allows it | Safety would rest on every leader's topology. Now it rests on one rule of the directory, which each of its steps is held to |
| Move one node at a time | It copies in series, and leaves two replicas in one zone or a move half undone |

**What is still awaited** are two newcomers that die after both have caught up, since they can then have voted. Any two of a move that began at version 1 are awaited too.
[A script](../testing/known-issues/scripts/replication/two-newcomers-die-after-their-copy.py) shows the first on real processes.

**Cost.** A move takes one more change of the topology. If the directory or the witness is out when the copy ends, the newcomers get their votes only once it is back.
Members whose disks go back to the first stage *together with the witness*, or without one, no longer wait for the newcomers. They serve as disks from just before the move always did, which is the promises' first limit.

**Tests.** `store.electors.two-newcomers` finds the stall when `learners-are-awaited` puts it back, and has a twin for the directory's own move. `placement.refines-model.staged-moves` finds `move-ordered-while-it-copies`.
`store.staged-moves.*` run the whole store through damaged disks. `StagedMoveTest` has the electors of each stage, and `LocalRestartTest` one and two dead newcomers on real processes.
The older checks stay at version 1, so their stored runs still show their bugs. Those of old disks, former replicas, removal, zones, outages and repairs have twins at version 2, whose names end in `.staged-moves`.
