# B197. A restart waits for a dead node to which a move had been aimed

**State: [fixed for one dead newcomer](local-restarts.md#the-dead-newcomer), and open for two.** An independent test of the core found it.

**How it shows.** A node that holds nothing is dead, a move to it is accepted, and the shard's three nodes restart. The shard stays `unavailable` until that node starts, or is given to `recover --lost`. No data is lost.

**Cause.** Since [B146](bug-146-old-members-elect-in-mid-move.md), restarted members wait for each node that a move is bringing in, as their disks cannot show that the move never began. And a new leader of the directory took no node for down in its first five seconds, however long it had been dead.

**What was tried.** A move that begins only once the leader has heard each newcomer spares the nodes that were long dead, and no others. It was taken out again, since the long traces of two older bugs that lost data no longer ran as they had, and there was no time to search for new ones.
To log in the topology that a move's order has been given would spare all moves that never began, and was not tried.

**With no other spare.** A later independent test showed that one dead newcomer was still awaited, if it had been the only spare for a dead member. The directory named it only as it aimed the move anew, and found nothing to aim at.
It now aims back at the old members, the dead one included, if most of them run. That move ends at once and drops the guest, so nobody new is excused. It does the same for the directory's own move.
`store.electors.no-spare` finds the bug when `no-way-back-without-a-spare` puts it back.

**The directory's own move.** A directory that is out could not give up on its newcomer. Each of its members now does so by itself, once neither the directory nor the newcomer has answered for 15 s (`DirectoryGuestDetector`).
It does that only for a move with a single guest, so that all members choose the same node. As for a shard, that node alone knows of a change only if most members' disks have gone back unseen.
`store.electors.directory` found the stall before the fix, and `directory-awaits-its-dead-newcomer` puts it back. `DirectoryGuestTest` has the guests that must be awaited.

**What remains.** Two newcomers can have committed by themselves, and disks cannot show that they never got a vote. The directory also waits for a dead one of two guests of its own.
The exact cure is a move in two witnessed stages, copy and switch, in which newcomers become electors only at the second. It needs a new row, and so the cluster's next version: an older directory would give the order without recording the stage.
It also needs a second order through the participant, the table and the log, and new traces for each stored run that has a move. It has not been built.
To move one node at a time needs no row, but copies in series, and leaves two replicas in one zone or a move half undone.

**Test.** `known-issues/run B197` runs [restart-waits-for-a-dead-newcomer.py](../testing/known-issues/scripts/replication/restart-waits-for-a-dead-newcomer.py), which now has two dead newcomers and is expected to fail. `LocalRestartTest` has the case of one.
