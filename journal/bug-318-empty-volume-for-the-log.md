# B318: `--found` refused a folder whose `log/` was an empty volume

**Found by** an independent test.

**Cause.** Any entry but `lost+found` made the folder not empty.

**Fix.** `log/` and `table/` may exist if they hold nothing else either. It costs nothing.

**Test.** `BootstrapTest.aFoundingRefusesRemovedNodesButNotAnEmptyVolumeForTheLog`.
