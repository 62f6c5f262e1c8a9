# B370: a search with a full heap can collect garbage without end

**Found by** `CheckAndReplayTest.aHeapThatIsTooSmallEndsAsInconclusive`, which once ran for 12 minutes and over 17,000 full collections. Six more runs of its command ended in 9 s.

**Cause.** The heap counted as full only with the old generation over 90%. It stood at 81%, with eden full. Probably what lived in eden did not fit in the rest.

**Fix.** What survives in the young generation counts too.

**Test.** That test, which meets the state only by chance. The hang was not reproduced, so the fix is by reasoning.
