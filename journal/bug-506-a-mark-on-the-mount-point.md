# B506: a mark that is under way at an unmount lands on the mount point

**Found by** one failure of `MissedStartTest`, and an independent reading. It is open, and no fix was tried.

**Cause.** `WitnessStore` finds the witness's record, and then creates the mark's file by its path. If the share is unmounted between the two, the file goes to the bare mount point, and the node takes the mark for recorded. No loss has been shown to follow.

**A way to fix it.** Look for the record again after the write, and report the mark only if it is still there.

**Test.** None shows it. `Scenes.mount` forgives such a file.
