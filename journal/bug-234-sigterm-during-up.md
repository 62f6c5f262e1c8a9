# B234: SIGTERM during `up` marked a node as removed

**Found by** an independent test of the operator's tools, at 305d4910.

**How it showed.** Two nodes got `SIGTERM` while `up` waited for a third. `cluster.json` then called both removed, `start` refused them, and `status` advised `recover --accept-data-loss`.
That asked for no `--lost`, and restarted the shard from the stale third node. A confirmed write was gone, with all three disks intact.

**Cause.** Two things were believed in place of the topology:

- `LocalCluster` took exit code 0 for a removal. That was true until an orderly stop also exited with 0.
- `ClusterSnapshot` took `"removed": true` in any description for a fact. So a mark on the wrong entry, which the guide has operators make by hand, had the same effect.

**Fix.**

- `up` and `start` mark a node only once a topology has removed it. Otherwise they exit with 1, name the node, and leave the others running.
- A node's report of its topology lists the members. Where any node has a topology, that list overrides the descriptions' marks, so `status` says that such a node is down, and `recover` demands it or `--lost`.
  `start` deletes a mistaken mark. A mark still counts if another node has taken that address, since the two cannot both be members.
- Each round of `recover` also demands that every host of a group answers, is named as lost, or is removed in the newest topology. That covers a topology that is restored during the run, and nodes of 305d4910, which report no members.

**Rejected.** Another exit code for a removal: service managers would restart the node for ever. Reading the node's last log line: it mends only the first cause.

**Cost.** If a removed node is started while no other node runs, `start` waits 10 s and exits with 1, where it exited with 2 at once.

**Tests.** `MistakenRemovalTest`, one case for each cause.
