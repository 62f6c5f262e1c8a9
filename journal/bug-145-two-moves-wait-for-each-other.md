# B145. After a power cut, two shards that had just moved waited for each other for good

**How it showed.** An independent review of [B23's fix](bug-23-copies-of-running-nodes.md) moved two shards from nodes 2, 3 and 4 to 5, 6 and 7, and paused the directory before it could record the end of either move.
A transaction committed on both, and all nodes were killed and started on their own disks. Both shards stayed `uncorroborated`, and `recover` said that each might have lost writes.

**Cause.** Only the members that the topology names were asked to corroborate. They had left the log, and the topology learns that only from a leader, which neither shard could elect.

**Fix.** The newcomers of a move are asked too. As before, a replica answers only if its own log makes it a member.

**Test.** `HostTest.theNewcomersOfAMoveAreAskedToCorroborateToo` fails without the fix. With it, the same steps on real processes end unattended, with the transaction whole.

**Cost.** None of its own. A newcomer could corroborate a write while the members' older disks elected a log without it, until [B146's fix](bug-146-old-members-elect-in-mid-move.md) gave each newcomer a vote.
