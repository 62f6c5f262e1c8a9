# B285. One restart during a repair stopped shards

An independent test found it.

**How it showed.** A node had been dead for 20 s, and another restarted during the repair. Two or three of 64 shards then waited for the dead node for good.

**Cause.** An election from disks needed every host in the topology, unless the log showed it as demoted. The move's joint mark drops the node, so it is no longer demoted, while the topology lists it until the move's end is recorded.

**Fix.** `Electors` now decides who can have voted, for elections and for leaders. A replica is told its group's latest move, and if its log holds that move, it does not name the nodes that the move leaves out.
A replica that has forgotten a later move has restarted since, and so has a topology with that move: it names all hosts. That is why each voter judges by its own log and its own topology. No message between nodes and no row has changed.

| Other option | Why not |
|---|---|
| Ignore silent hosts | It brings [B146](bug-146-old-members-elect-in-mid-move.md) back |
| Excuse any member that both the log and the move's aim have dropped | A move can be aimed away, back and away again. Disks from the first aim would then elect without nodes that served under the second. So the rule compares epochs too |
| Let the topology excuse a sole leaving member | Together with a demoted node, it can be a quorum of an earlier aim |
| Let the candidate's log excuse a node for all voters | A candidate that kept running may have an old topology. Votes would have to carry the move's epoch, which is a new message |

**A voter that lags, or has lost its disk,** has neither the demotion nor the move in its log, and still named the dead node. A candidate whose own log and topology leave a node out now awaits it only if most members name it.
To bring the node back takes a majority. If all of those vote for a log that lacks the change, all have restarted since, and all name the node.

**A move that is aimed anew** between its joint mark and its recorded end made the shard wait for the dropped node again, since the log did not hold the *latest* aim. That takes a second dead node.
A [move in two stages](bug-197-a-restart-waits-for-a-dead-newcomer.md) now records, for each node that it drops, the epoch since which no order has named it. A log that has reached that epoch does without the node.
An aim that would bring the node back is ordered only once the node has caught up. `store.electors.aimed-anew` finds the stall when `new-aim-forgets-departures` puts it back.

**Cost.** None.

**Tests.** `store.electors.repair` runs the whole store with a member that stays dead, and demands a leader after restarts. It finds the bug when `dropped-member-is-awaited` puts it back.
The store's other checks never demote. `ElectorsTest` has the cases that must elect, with and without an empty disk, and the move aimed three times, which must not.
