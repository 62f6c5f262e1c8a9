# B149. A backup could not be restored at new addresses

**How it showed.** The folders of a cluster that a node had joined, or that had ever been through `recover`, were started on machines with other addresses. `status` showed a running node as `down` at its old address, and `recover` refused to begin.
An independent test of the operator's tools found it.

**Cause.** A verb learns the addresses from the node that it connects to, which preferred the topology's to its description's. Only a directory that serves can change the topology, and since [B24's fix](bug-24-replaced-processes.md) that takes `recover` here.

**Fix.** Until the directory has served since its start, a node that was given a description answers with that description's addresses, which are also those that it dials.

**Test.** `MovedPeerTest.allNodesTakeNewAddressesOnAnOperatorsWord`, on real processes.

**Cost.** During an outage of the directory, a node whose description is out of date gives a verb the old address of a node that has moved. Connect to a node with a current description then.

**Review.** An independent test reran the script with a joined node, which passes, and tried nothing more.
