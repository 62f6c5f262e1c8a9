# B76. Damage to every node's copy of the topology stopped the cluster

**State: fixed.** A cluster of its two or three founders mends itself, and `recover` mends any other. It came to light with [the fix for B1](bug-01-damage-costs-one-replica.md).

**How it showed.** Each node gets one flipped bit in the rows of its `Host`. Every replica is intact, the directory's too, but all shards stay unavailable. Nothing is erased.
The same happens if every surviving node has lost its `log/`, which holds those rows. `recover` then waited for a topology until its time was up.

**Cause.** A host without a topology starts no replica, and only a host or the directory can give it one.

**The fix for founders.** A host that has heard from every other node that it has no topology either takes the founding chart, as if from an old disk. The directory then starts, and tells it the rest.
It does so only if its description has every group on every node. Otherwise the founding chart could list replicas that their groups have left, and those could form a quorum: a wrong answer in place of an outage.
A node that was declared lost does not count as having answered. `DamageTest.damageToTheTopologyOnEveryNodeLosesNothing` failed before the fix. No check of the checker aims at this step.

**What it risks.** If all three descriptions are out of date and every newer node is cut off, the three act as they would on old disks, which is [B26](bug-26-former-nodes-that-are-cut-off.md).

**The fix for any cluster.** If no survivor has a topology, `recover` has each host start its replica of the directory, unlisted, so that it counts for nothing. It picks the best of them as it would for
forcing, and that node's host takes the chart from its table and the rest of its log. A host without a chart now asks any node that shows one, even if that node had none when it last answered. The restart then goes on as
usual, and nothing is forced if the logs are whole. `status` names this cure. `DamageTest.recoverTakesTheTopologyFromTheDirectoryIfNoNodeHasOne` shows it on four nodes, after two moves and a split.

**Cost.** It needs an operator, since only an operator can say that no node with a topology is merely away. If every log is lost, the chart is as old as the directory's table. A shard that has moved since is then restarted
on its former nodes, perhaps empty. `recover` warns of that, and says what each shard restarts from.

**Review.** An independent review got no wrong answer out of the fix for founders. Three empty disks answer `-TRYAGAIN`. Three nodes that lost `log/` after a clean stop get their keys back from `recover`, also after a split.
After a kill, before the tables were saved, `recover` starts the shard empty and says so. The review also moved the groups to two new nodes while founders were down, stopped the new nodes, and damaged all three
founders' topologies. With their old descriptions they took the founding chart, but answered `-TRYAGAIN` until the new nodes were back, and then gave the latest value. Meanwhile `status` advised
`recover` for the directory, although starting the new nodes was the cure. It cannot know of them.

The script that first showed the bug never ran `recover`. With that one step added, it passes.

A second review read the fix for any cluster and repeated that run. It found no fault.
