# B192. A split at a lower slot hid a lost one, and half of all slots never served again

**How it showed.** Every node lost its log after a split at slot 8192, and both tables survived. A split of the parent at 4096 came before `recover` had made the lost one again. `recover` then never ended, and 202 of 400 keys were out of reach for good.
An independent test of [B186's fix](bug-186-splits-made-again-with-other-children.md) found it.

**Cause.** The parent handed over the slots that it still held, and the directory gave the child all that its topology said the parent had.

**Fix.** The order says how far the child's slots are to reach, and a parent that no longer holds them calls the split off.

**Test.** `ReconciliationTest.norIsItsParentSplitAtALowerSlotMeanwhile`. The script that found it now ends with all keys.

**Cost.** `Resharding.Split` has one more field, so five traces were edited to name it.
