# B2078: `recover` of a split's child leaves transfers half applied, and does not say so

**Found by** an independent test on real processes, in 2 runs of 2. A replica died just before a split's last chunk, and was later the child's only survivor. The eight transfers that were undecided at the split kept their debits and lost their credits.
They were not listed, and their resends said `COMMITTED`.

**Cause.** `Losses` took that table for an exact earlier state, so its copied votes counted as kept. But a child that adopts an unfinished copy deletes all attempts, since they may not fit its rows. Its own fence covers only the ids of its slots.

**Fix.** A table that has a split's chunks and no ownership keeps nothing, as a kept copy keeps nothing. Every transaction that another shard shows with a part there is listed and marked. [B2076](bug-2076-a-kept-copy-has-no-history.md) had brought the rows that tell.

**Cost.** The list then also has the transactions that the copy holds whole, for as long as their ids are kept. That is so even if the parent can repeat the split.

**Test.** `LossesTest.theVotesInAnUnfinishedSplitAreNotKept`.
