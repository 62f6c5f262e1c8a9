# B197. A restart waits for a dead node to which a move had been aimed

**State: [fixed for one dead newcomer of a shard](local-restarts.md#the-dead-newcomer), and open for two, or for the directory.** An independent test of the core found it.

**How it shows.** A node that holds nothing is dead, a move to it is accepted, and the shard's three nodes restart. The shard stays `unavailable` until that node starts, or is given to `recover --lost`. No data is lost.

**Cause.** Since [B146](bug-146-old-members-elect-in-mid-move.md), restarted members wait for each node that a move is bringing in, as their disks cannot show that the move never began. And a new leader of the directory took no node for down in its first five seconds, however long it had been dead.

**What was tried.** A move that begins only once the leader has heard each newcomer spares the nodes that were long dead, and no others. It was taken out again, since the long traces of two older bugs that lost data no longer ran as they had, and there was no time to search for new ones.
To log in the topology that a move's order has been given would spare all moves that never began, and was not tried.

**Test.** `known-issues/run B197` runs [restart-waits-for-a-dead-newcomer.py](../testing/known-issues/scripts/restart-waits-for-a-dead-newcomer.py), which now has two dead newcomers and is expected to fail. `LocalRestartTest` has the case of one.
