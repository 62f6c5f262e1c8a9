# B2263: the time that `feed` prints rests on a former leader's clock

**Found by** an independent test on real processes, in 2 runs of 2. A node whose clock was 5 s behind led a shard, and the lead then moved. `feed` said that it had all that was sent after some time, and lacked about 70 such payments. With right clocks it lacked none. **It is open.**

**Cause.** That time is the one in the first batch of a segment, by the clock of whoever led then. The reader compares only the clocks of those who lead now. So [B2261](bug-2261-the-feeds-time-is-too-early.md)'s margin knows nothing of the slow one.

**Not yet tried.** A leader that begins a segment could poll its replicas' clocks, and log the latest of a majority in a later batch. No right clock was past that when the segment began, so the reader could print it. That would hold with one wrong clock, whoever leads.
To have the reader ask every node's clock would not do, since the slow node may be dead or have been set right.

**Test.** `B2263` in the known issues.
