# B197. A restart waits for a dead node to which a move had been aimed

**State: fixed for a node that was long dead, and open for one that has just died.** An independent test of the core found it.

**How it shows.** A node that holds nothing is dead, a move to it is accepted, and the shard's three nodes restart. The shard stays `unavailable` until that node starts, or is given to `recover --lost`. No data is lost.

**Cause.** Since [B146](bug-146-old-members-elect-in-mid-move.md), restarted members wait for each node that a move is bringing in, as their disks cannot show that the move never began. And a new leader of the directory took no node for down in its first five seconds, however long it had been dead.

**Fix.** A move begins only once that leader has heard each newcomer (`ForemanTest.aNewLeaderBeginsNoMoveToANodeThatItHasNotHeard`). It may wait for up to five seconds.

**What remains.** The newcomer may die just before or during the move. To log in the topology that a move's order has been given would spare the moves that never began, and was not tried.
`known-issues/run B197` runs [restart-waits-for-a-dead-newcomer.py](../known-issues/scripts/restart-waits-for-a-dead-newcomer.py), which is expected to fail.
