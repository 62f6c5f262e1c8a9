# B142. After some thirty lost answers, votes piled up for the rest of an outage

**How it showed.** An independent review of [B40's fix](bug-40-votes-fill-disks.md) kept one shard out in virtual time, and cut the link between two others for 8 s in every 28. When the cuts had ended, each transfer between those two still left its votes behind.

**Cause.** Each lost answer makes two stretches. To bound their number, every stretch beyond the 64th kept all that the one before it kept, so a shard that was late once more never counted as clear again.

**Fix.** A stretch passes on what it keeps only until it covers a quarter of all that has been thinned. Keeping more or less than the last stretch is equally safe, since each keeps at least the slots that were not clear.

**Test.** `OutageTest.votesAreDeletedAgainAfterManyLostAnswers`, which fails without the fix.

**Cost.** The number of stretches grows with the logarithm of an outage's length. Beyond the 64th, a lost answer still keeps the votes that name its sender for a third as long as the outage has lasted.
