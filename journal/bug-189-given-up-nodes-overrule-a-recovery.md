# B189. Nodes that `recover` had given up woke, and overruled the recovered cluster

**State: fixed.** [Generations](generations.md) have since replaced the fix below, and cured what it left. An independent test of the operator's tools found it at 25148a28.

**How it showed.** Two of three nodes froze, and `recover --lost` went on from the third. When the two woke, the third took their topology and erased its replicas. All 100 writes since the recovery were gone, and `status` said `healthy`.
It needs only that the survivor has missed an era, as a restored backup always has. Nodes that had joined after a backup did the same. Or they elected a leader for a restored shard, and thousands of confirmed transfers were lost. Or they went on serving by themselves.

**Cause.** A host believed any directory that proved itself current, without asking whose it was. The transport dropped the messages of removed nodes, but not of nodes that the topology had never heard of. And an operator's era was forgotten after sixteen restarts.

**Fix.** Once there has been a recovery, a node that is removed or unknown is an *outsider*.

- The transport drops all its messages but those about the topology.
- A host ignores the topology of a removed node. It also ignores that of an unknown node, or of one at another address, if its own history has been forced since the two parted.
- Hosts tell outsiders where the directory is. That proves its topology to them, so they stop, or erase their replicas.
- The last forced era is never forgotten.

**Tests.** `RestoreTest.nodesThatARecoveryHasGivenUpDoNotOverruleItWhenTheyWake` runs on real processes, and `AbandonedChartTest` has five cases. Seven scripts that showed the bug now lose nothing.

**Cost.** After a recovery, a node hears a newcomer only once it has the topology that lists it. A folder from a history with a recovery of its own is not cured by a node that this history had removed, or does not know.

**Review.** An independent test broke the first version in two ways: with a recovery that had not needed to force the directory, and with new nodes that had got the old ids. The first is fixed, and so is the topology's part of the second.

**What remains.** The check of the promises found that such nodes, if they are most of a shard in their own history, confirm their own clients' writes for a second or two after they wake. Those are lost.
To them it is a partition from a minority, during which a shard must serve, so a wait after a pause would only narrow that. A script showed it.

Ids are counted on from the restored topology, so new nodes can get those of the nodes that were given up. While the new ones run, the old ones are hung up on, are never cured, and serve their own clients. While they are down, the old ones can take their places and stop a shard.
A script showed that too. The fix left to try is a random name for each joining, which the handshake checks.
If the history that was given up had a recovery of its own, and had removed the restored nodes, each side ignores the other, and both serve. Only clocks could choose between them, and a wrong one would erase the true history.
Nodes that joined after snapshots which went back in place are [B16's remainder](bug-16-abandoned-history.md), unless `recover` has forced the directory or removed them.
The last repair has been read by an independent test, but not attacked.
