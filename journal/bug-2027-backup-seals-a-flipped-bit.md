# B2027: A bit that flipped during a backup got a valid SHA-256

**Found by** an independent test. It flipped one bit in the spool of a running `backup`, which exited with 0. `export` then printed 9000000 for a balance of 1000000.

**Cause.** Pages and the entries of streams waited on disk with only a length, and changes in the unchecked sorter (B2026). The SHA-256 was taken when they were merged.

**Fix.** `SpooledPages` uses the sorter's `ScratchFile`, and its own framing is gone. The backup exits with 1 and empties its folder. It does not begin again, since that disk is not to be trusted with a backup.

**Cost.** Eight more bytes for each page, and two checksums of it.

**Test.** `DamagedSpoolTest`.
