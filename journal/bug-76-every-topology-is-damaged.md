# B76. Damage to every node's copy of the topology stops the cluster

**State: fixed for a cluster of its two or three founders, and open for any other.** It came to light with [the fix for B1](bug-01-damage-costs-one-replica.md).

**How it shows.** Each node gets one flipped bit in the rows of its `Host`. Every replica is intact, the directory's too, but all shards stay unavailable. Nothing is erased.
The same happens if every surviving node has lost its `log/`, which holds those rows. `recover` then waits for a topology until its time is up.

**Cause.** A host without a topology starts no replica, and only a host or the directory can give it one.

**The partial fix.** A host that has heard from every other node that it has no topology either takes the founding chart, as if from an old disk. The directory then starts, and tells it the rest.
It does so only if its description has every group on every node. Otherwise the founding chart could list replicas that their groups have left, and those could form a quorum: a wrong answer in place of an outage.
A node that was declared lost does not count as having answered. `DamageTest.damageToTheTopologyOnEveryNodeLosesNothing` failed before the fix. No check of the checker aims at this step.

**What it risks.** If all three descriptions are out of date and every newer node is cut off, the three act as they would on old disks, which is [B26](bug-26-former-nodes-that-are-cut-off.md).

**The test.** `known-issues/run B76` runs [every-topology-is-damaged.py](../known-issues/scripts/every-topology-is-damaged.py) on four nodes, and is expected to fail. A cluster also waits while the only
node with a topology is down.

**The fix left to try.** Let `recover` give the hosts the chart that is in the directory's own table.
