# B379: a start beside given-up nodes got a false lease

**Found by** an independent test. Three nodes were cut off from the share and from the survivor of a recovery, and refused all requests. One restarted. For 3 s it read old values, and confirmed about a hundred transactions that were gone.

**Cause.** The first renewal came before the node had its topology. It asked only its described nodes, among which the survivor was not, since that had joined later. On an empty folder it knew of no witness, and asked nobody.

**Fix.** Peers give no lease until the node has a topology. It then tries again at once, and its clients wait for that.
A topology from before the survivor's join has the same hole. So from version 2 a hello has the epoch in which the sender's members or witness last changed, and a round trip does not count with a peer that is ahead in that.

**Not chosen.** To void the lease when the topology grows leaves it standing until the news comes.

**Cost.** 8 bytes in a hello, which is sent again at each change of members.

**The rest.** At version 1, a node that had missed the survivor's join kept a lease. Hellos now have the epoch [at any version](bug-237-replaced-majority.md).

**Tests.** `LeaseTest.aStartOnAnEmptyFolderGivesNoLease`, and the cases marked B379 in `NodeGenerationTest`.
