# B334: a cluster from d98a959a never served with one empty disk

**Found by** an independent test, at the upgrade of a local cluster and at any later start of all its nodes.

**Cause.** Such a topology names no witness. `up` notes one in each data folder, which the empty node had lost. So it waited for `resume`, and the elections for it.

**Fix.** A node that passes a whole topology on adds the founding witness from its folder. No fingerprint covers that entry, so it costs nothing.

**Not chosen.** `up` could note the witness in empty folders too, but it does not know whether that is still the cluster's.

**Test.** `RestartCheckTest.aNodeWhoseTopologyNamesNoWitnessTellsAnEmptyOneOfThatInItsFolder`.
