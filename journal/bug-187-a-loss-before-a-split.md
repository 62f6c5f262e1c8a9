# B187. After a split, `recover` neither listed a half-applied transfer nor named its slots

**How it showed.** One shard's disks went back in place to before a transfer. It served, while the other shard waited for the lost write, and it was split. `recover` then named only the slots that the parent had kept.
The lost debit was in the child's, and no line listed it. An independent test of the operator's tools found it, from the lead in [B164](bug-164-watch-across-a-recovery.md).

**Cause.** Only the shard whose write was cited counted as damaged, with the slots that it had by then.

**Fix.** Its descendants count as damaged too.

**Tests.** `RestoreTest.noWatchOutlivesThatLossInAShardThatIsSplitOffSince` now also requires the transaction and the child's slots, and `SurvivingReplicasTest.theShardsThatMayHaveBeenSplitOffSinceALossShareIt` shows who counts.
The script that found it now sees the transfer listed with its id.

**Cost.** `recover` cannot date the other splits. So it may print `UNKNOWN` lines for children that were split off before the loss and lack nothing, and say that their latest writes may be lost if it restarts them.

**Review.** An independent test broke the fix by losing the parent's nodes and restarting the child. Every child waits for a parent that is gone, so it had passed for an older one. It now does so only if the parent survives
(`SurvivingReplicasTest.everyChildWaitsForAParentThatIsGoneSoThatShowsNothing`). The case beside that one now gives the parent a log, as its scene always meant.
A second independent test broke that with a parent that went back twice. No descendant is left out any longer (`theShardsThatMayHaveBeenSplitOffSinceALossShareIt`), and its script sees the transfer listed.
