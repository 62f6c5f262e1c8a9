# B2076: after a kept copy, a resend pays twice

**Found by** an independent test on real processes, in 2 runs of 2. An account's shard went on from an unfinished copy, and the shard of the payment's id from a follower that had missed the payment.
`recover --unfinished-copies keep` listed nothing, and the resend took the balance from 70 to 40.

**Cause.** A copy goes in the order of its rows, so it has the keys before the commit history. The shard [fenced its own slots](id-fence.md). But `HistoryCoverage` took its history for complete when it judged the other shard, so that one got no fence.

**Fix.** A table that goes on from an unfinished copy counts as a gap in the histories. Every other damaged shard is then closed to the ids of that time.

| When | How `recover` knows |
|---|---|
| The copy is about to be kept | From its survivor's state |
| It is being mended | From the table's row for that |
| It was kept in an earlier recovery | From a bound in the shard's `Generation` row, which outlives `--reopen` and splits |
| A split's child will adopt it | It has chunks and no ownership, and some shard has lost all its rows. A parent that has its rows has the history too |

Only the first was shown on processes. The others were found by reading.

**Not chosen.** To copy the history first leaves out what commits during the copy. To reuse `HistoryGap` would make every older commit of every shard uncertain, and it spares a shard that goes back only a little, which here may still lack the id.

**Cost.** One more number in one row of each shard. After a kept copy, every later loss closes its slots to undated ids until `recover --reopen`, even if that shard has all ids of the copy's time. Dated ids are not held up once that time is past.

**Tests.** Four cases of `LossesTest`, and one of `IdFenceTest`.
