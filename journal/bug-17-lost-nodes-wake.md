# B17: nodes that were declared lost woke up, and the survivors lost new writes

**How it showed.** Two paused nodes were given to `recover --lost`, and woke when all was healthy. Until they heard of their removal, writes that the surviving nodes
acknowledged went to the old group and were lost, and a survivor broke "a term has one leader".

**Cause.** Nothing refused a removed node. A survivor told it the forced term, the pair elected a leader above that, the survivor followed, and coordinators believed any
replica that named itself the leader.

**Fix.** The transport drops every message from and to a node that the topology lists as removed, unless it is for a host or for the directory. Those carry the topology, by
which such a node learns of its removal. One rule covers logs, copies, shards and coordinators, and to the machines it is only loss, which the checks cover.

- Whoever watches a removed node is told that it is suspected, although it answers pings, so a coordinator looks for another leader at once.
- A node that starts excludes every peer until it has read or heard a topology. Otherwise its replicas could speak in the moment before the rule applies.
- `recover` forces no shard until every survivor reports that its transport excludes the removed nodes.
- A removed node is still dialled, until a member has its address.

**Tests.** `RemovedPeerTest` plays a removed node against a real one, before and after a restart. `RemoteLinkTest` has the transport's rule in both directions.
No test holds a survivor back to show that `recover` waits for it.

**Cost.** A lookup for each remote message. What a node sends in the first moment of its start may be lost and sent again, and one with an empty folder coordinates nothing until a peer has given it a topology.

**What it does not stop.** The clients of the woken nodes themselves are not protected. A survivor applies the rule only once it has the topology with the removal, so one that
was away during `recover`, or goes back to an older disk, may talk to a woken node until it has caught up. The directory is forced before anybody is removed.
