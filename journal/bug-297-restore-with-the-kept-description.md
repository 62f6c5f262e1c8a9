# B297: a restore from the description that was kept never served

**Found by** an independent test. After a node's replacement the description has a removed and a joined entry. `--found --restore` took it, and the founders waited for the removed node.

**Cause.** A removed entry still counts as a founder, since the cluster's identity must not change.

**Fix.** `--found` refuses a description with either mark, and says what to delete. To drop the entry by itself would renumber the nodes.

**Test.** `BootstrapTest.aFoundingRefusesRemovedNodesButNotAnEmptyVolumeForTheLog`.
