# A table from another cluster was served

**How it showed.** One node got `table/` from another cluster's backup. When the lead returned to it, 299 of 350 keys had the other cluster's values, and all was `healthy`.

**Cause.** Only the folder's `owner` files named the founding, and a store can be restored without them.

**Fix.** Each segment's header holds the same claim as those files: the node's id and the cluster's identity. The table has it as the name of an empty column family, which can be read
without opening the database. A store with another claim is refused before anything in it is written or salvaged, except that a table's damaged manifest or `CURRENT` is mended first, since the claim is read from them. A founder's stores are made before the founding has an id, so they
carry the identity without it until their first start; until then they hold only the founding rows.

**Test.** `DataFolderTest.aStoreOfAnotherClusterIsRefusedAndLeftAsItIs`, for each store, failed before the fix. Both scripts that showed the bug pass.

**Cost.** The change of formats that is described in [the fix for damage](bug-01-damage-costs-one-replica.md). A store of another node of the same cluster is refused too.

**Review.** An independent review read the code and reran both scripts, which pass. It corrected the claim above about a table that is both foreign and damaged.

## Foreign folders that heard only from each other

Three nodes with the folders of an earlier founding served its data, if they could not reach the other four nodes and those only coordinated. A restarted node waited for the nodes that may hold
replicas, and here those were all foreign.

Unless its description names the founding, a restarted node now lists no replica until half of all nodes have answered it, which only nodes of its own founding can.
`BootstrapTest.aForeignFolderDoesNotServeBeforeHalfOfTheNodesHaveSeenIt` shows it. The cost is that such a cluster needs half of its nodes after a restart of all, coordinators included. Foreign folders on most
nodes cannot be told from the right ones, unless the description names the founding.
