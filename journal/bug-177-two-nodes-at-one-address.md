# B177. No verb worked once a node had taken a dead node's address

**How it showed.** A machine that had joined died, and before it was removed, a founder's replacement got its addresses. Data was still served, but every verb said that no node answered, so the dead node could not be removed either.
An independent test of the operator's tools found it.

**Cause.** The topology takes each node's word for its address. A description refuses two nodes with one peer address, and each node turns the topology into a description to answer a verb.

**Fix.** In that answer the later of two such nodes is listed at an address that leads nowhere. To refuse the address in the directory was the other option, but two nodes could then never swap theirs.

**Test.** `ClusterConfigTest.aNodeMayTakeTheAddressOfOneThatIsNotYetRemoved`.

**Cost.** Until the dead node is removed, `status` shows a made-up peer address for one of the two.

**Review.** The script now passes, and an independent test also joined a node and split a shard in that state. By reading, if the later of the two nodes is the live one and rejoins on an empty disk, it is given the dead one's id. That was not tried.
