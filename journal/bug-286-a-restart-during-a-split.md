# B286. One restart during a split stopped the shard

An independent test found it.

**How it showed.** A member died during a split and was demoted on both sides. Another restarted, and the shard stayed `uncorroborated`.

**Cause.** Before an election from disks, each side of a split must hear that the other depends on nothing that it lacks. `RollbackDetector` takes the voters from the topology.
It saw one silent and one restarted member of three, which could have held a commit between them, and waited. It did not know of the demotion.

**Fix.** A voter that has kept running, and is in every quorum, has every commit, and would have had to agree to a promotion. It now also answers for its demoted member, as an empty disk would.
That answer vouches for nothing, and only ends the wait once all the voters have answered. It is an ordinary reply, so a node of the last release understands it.

| Other option | Why not |
|---|---|
| Name the demoted members in the reply between nodes | It would have to wait for the cluster's next version |
| Let any replica report a demotion | A restarted one may have forgotten the promotion, and a commit that only it and the silent member held |
| Defer the check, as for other shards | Both sides might serve the same slots |

**Cost.** One more small message for each answer, while a member is demoted.

**Tests.** `store.electors.split` finds the bug when `demoted-member-must-answer` puts it back. `ElectorsTest` shows that a restarted voter excuses nobody.
The first versions of the new checks raised false alarms: they demanded a leader though a dead node still had its vote, or of a child for which nobody had asked.
