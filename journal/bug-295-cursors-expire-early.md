# B295. A cursor expired early, in three ways

**How it showed.** An independent test lost a cursor after a leader died just after a read, after a burst of 2.2 GiB, and as a prompt reader while all payments were declined.

**Cause.** A read renewed the feed's lease only in memory. Four segments were kept, each ended by age or by size, and a mix of those spans neither the time nor 4 GiB. Declines age the log, but only a line gave a newer cursor.

**Fix.** The first read after each tick of 5 s is logged before it is answered. A segment goes once four later ones have ended by age, or four by size. One that was ended by size is marked by listing the next one's start twice, so that the row keeps its form. `feed` always ends by printing its cursor on standard error.

**Test.** `ChangeLogTest.theNextLeaderKnowsOfTheLastRead` and `aBatchGoesOnlyOnceItIsPastTheTimeOrTheBytes`, and `FeedTest.aReadThatFindsOnlyDeclinesGivesANewerCursor`.

**Cost.** One more small write in 5 s on a shard that is read. With bursts, a shard may keep up to 8 GiB in place of 5. A reader should keep the final cursor. With `--follow` there is none, so a reader that stops after a retention time of nothing but declines still finds its last line too old.
