# B180. A member that had missed a move made a quorum with old disks

**How it showed.** On four nodes, a shard moved from nodes 0, 1 and 2 to nodes 0, 1 and 3 while node 0 was away, and a write was confirmed. Nodes 1 and 2 went back to snapshots, node 3 was down, and node 0 returned.
The three served the old value and confirmed a write. Only one member's disk was damaged, so this was within the promises. An independent test of [B146's fix](bug-146-old-members-elect-in-mid-move.md) found it.

**Cause.** After a restart, one node may stay silent while the others compare their topologies. [The argument](former-replicas.md) assumed that a member which a move keeps remembers it, unless its disk is damaged. But a move could end without that member.
The one newcomer was then the only witness, and it was the silent node.

**Fix.** A move that brings in a node is ordered only once all of its future members have stored a topology that shows it. A member that then misses the move still knows of the newcomer, and so waits for its vote. A sole member cannot miss a move.

**Test.** `ForemanTest.aMoveWaitsUntilTheMembersThatItKeepsKnowOfIt`.

**Cost.** Such a move does not begin while a member that it keeps is away. It goes on when that member is back, or is aimed anew once it is taken for dead.
So `drain` of a dead node waits for `--repair-after` if an earlier move keeps that node, and `status` does not say why. A new leader of the directory must hear from those members again.

**Review.** An independent test found that the first scene is closed, and broke the fix by a nearby one. The member that knew of the move kept running, and only restarted voters named the newcomer, so the old disks elected a leader with its vote.
Every voter now names the nodes that it lists, and a leader also goes by its own topology. The last two cases of `GuestElectionTest.norDoesAMemberThatKeptRunningMakeAQuorumWithThem` failed before.
An independent test of the core broke that too, in three runs of seven. The member had restarted, and had been cleared while its host was still comparing topologies, so it named no nodes at all, and it led.
A leader or voter that is not listed now rules out no move, so no quorum with restarted replicas may rest on it. Both cases of `GuestElectionTest.norOneThatWasClearedWithoutBeingListed` failed before.
