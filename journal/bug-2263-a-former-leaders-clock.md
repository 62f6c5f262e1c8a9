# B2263: the time that `feed` prints rested on a former leader's clock

**Found by** an independent test on real processes, in 2 runs of 2. A node whose clock was 5 s behind led a shard, and the lead then moved. `feed` said that it had all that was sent after some time, and lacked about 70 such payments. With right clocks it lacked none.

**Cause.** That time was the one in the first batch of a segment, by the clock of whoever led then. The reader compared only the clocks of those who lead now. So [B2261](bug-2261-the-feeds-time-is-too-early.md)'s margin knew nothing of the slow one.
It was the third fault of one kind, after B2182 and B2261: a node's clock was taken for the time.

**Fix.** The claim now rests on elapsed time alone. A change log already had a tick of 5 s, from a monotonic timer. It now counts those ticks in its head, and each batch and each answer has the count.
A batch whose count is n below the log's is at least n - 1 ticks old. A new leader goes on from the last committed count with a whole tick, so a fault can only make a batch look younger.

The reader notes each log's last batch of which it left anything out, for whatever reason. It takes the least of their ages from its own clock, and prints that time. The margins are gone, and so is the case in which it could give no time.
The lines are the same as before. The leaders' clocks still choose the first one, so [the rest of B2021](bug-2021-a-feed-that-begins-with-a-gap.md#why-the-rest-stays) stays, but the time covers what they wrongly leave out.

| Not chosen | Why |
|---|---|
| Change only the reader | A clock that was behind and was then set right leaves the same log as a quiet shard does. The reader could only say "from now" |
| Ask every node's clock | The slow node may be dead, or have been set right |
| Log a majority's clocks with each segment | It needs new messages, and trusts a majority of clocks. It dates no transaction that a slow clock has left out later in the segment |
| Take the age from the segments' ticks, which are stored already | What is left out could be dated only by the next segment's start, 15 minutes later |

**Cost.** A number in each batch, head and answer. Those of earlier versions read as 0, and so count as written at the upgrade.
The time is up to 10 s later than it need be, where it was 250 ms. Each change of leader since adds up to 5 s, and an outage adds its length. So in a feed's first 10 s, it is the present.
It assumes that no monotonic timer runs fast, and it is as right as the reader's own clock.

**Tests.** `FeedStartTest.theTimeHoldsThoughALogBeganByAClockThatWasBehind` and `andThoughSuchAClockHasATransactionLeftOut`. The old reader's time was 30 s and 22 s too early in them.
`ChangeLogTest.theTicksSinceABatchOutlastItsLeaderAndNeverRunAheadOfTime` holds the count to the time.

On real processes, the first script passes, but its feed is so young that the time covers few payments or none. A longer one had two shards and a clock 20 s behind, whose node led both, one and none, and was then set right. A kill and a split followed.
Its six feeds lacked none of the 105 to 1,096 payments after their times, which were 8 to 13 s later than they need have been.
