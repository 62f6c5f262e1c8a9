# B2261: the time that `feed` prints could be too early

**Found by** reading the code for the rest of [B2021](bug-2021-a-feed-that-begins-with-a-gap.md). It was not run on real processes.

**Cause.** `feed` says that it has all that was sent after some time. It gave that time a margin of 250 ms, and said no time if it measured more between two leaders' clocks. But that measure is a lower bound. First answers of 500 ms hide a clock that is 600 ms behind, and the time was then 350 ms too early.

**Fix.** The margin is at least the upper bound of the clocks' difference, which a slow answer raises.

**Cost.** After slow first answers, the printed time is later than it need be. The same lines are printed.

**Replaced.** Only the present leaders' clocks were measured. The fix of [B2263](bug-2263-a-former-leaders-clock.md) has no margin, and no upper bound.

**Test.** `FeedStartTest.andThoughSlowAnswersHideAClockThatIsStillBehind`.
