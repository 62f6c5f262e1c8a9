# B146. Old disks of a shard's members served while its move was ending

**How it showed.** A shard's log had moved from nodes 0, 1 and 2 to nodes 3, 4 and 5, and the directory was paused before it could record that. A write was confirmed. All nodes were killed, and the first three went back in place
to snapshots from the start of the move. Cut off from the new three, they answered with the old value. An independent review of [B23's fix](bug-23-copies-of-running-nodes.md) found the gap by reading, and the author of the elections reproduced it on nine processes.

**Cause.** After a restart, all the members of a log together are a quorum. The [epoch of the last move](bug-02-shard-moved-back.md) stops an obsolete log only once the topology shows that the move has ended.
Before that, only a [sole member](bug-19-former-sole-member.md) had to ask the other nodes of the move.

**Fix.** That rule now holds for any number of members: if those that kept running are no quorum by themselves, every node that any voter's topology lists for the group must vote too.
A leader likewise makes no quorum with a member that has restarted since its election, if either lists such nodes, and so gives way to an election. So each replica that may corroborate a citation also has a say in the election.
A guest that cannot stand votes for any log that holds all that it knows to be committed, as it already did for a sole member. The topology that `status` reads now names the guests, so that it can say which node to start.

**Tests.** `GuestElectionTest.membersOnDisksFromBeforeTheirMoveElectNobodyWithoutItsNewcomer` fails without the fix. `aGuestVotesThoughItHasEntriesThatNoMemberHadSynced` fails if only a sole member gets such votes, and
`SurveyTest.restartedMembersWaitForTheNewcomerOfTheirMove` has the cure. On the nine processes, the old three now answer `-TRYAGAIN`, and all read the new value once the cut ends.

**Cost.** Every candidate asks the nodes of a move, and every replica's answers name them. If most members of a group restart while it is being moved, it waits for every node of that move, where it used to wait for the members of its log alone. That includes a node at which the move no longer aims, and one that has just left the log.
If such a node is dead for good, the cure is `recover --lost`.

**Review.** An independent test broke the first fix, which asked the other nodes only if *all* members had restarted. One member was cut off during the move and kept running, and made a quorum with the two old disks, as a voter or as a leader that woke.
A confirmed write was lost for good. The first two cases of `norDoesAMemberThatKeptRunningMakeAQuorumWithThem` fail on that fix.
It broke that fix by a second route too, in which the candidate's own topology was from before the move. That is why the voters name the nodes. A test of the second fix then found that two newcomers with equally long logs
each waited for the other's vote, after a plain power cut. Guests are now ranked by their ids (`ofTwoGuestsWithTheLongestLogOneGivesWay`, which failed before).
That test also found two scenes in which `status` did not name the node to wait for. It now names every newcomer that is silent, or whose disk hangs.
A third test saw a tie end within about a second, and followed both cures.
