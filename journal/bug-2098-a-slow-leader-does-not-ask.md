# B2098: a leader whose clock is behind lets a late capture through

**Found by** an independent test. With the leader an hour behind and 50 ms between nodes, 25 of 25 captures that were sent 15 ms after their time committed.

**Cause.** Such a leader decided whether to ask the clocks by their last answer, carried forward from when it was heard. That is a lower bound, which lags by the answer's delay, and the decision needs an upper one.

**Fix.** The bound is the latest reading of the first majority in [a round](bug-2093-late-capture.md), carried forward from when the round began. Any majority has a right clock, so this also replaces the rule that a new leader asks until it has heard all three.

**The same elsewhere.** A request with several such keys asked only about the latest time. The slow clock and one other settled that, and left an earlier time open, which then counted as not passed. A question now has all the times. The same test pointed that out.

`SCAN` went by that lower bound, and so listed a key for a round trip after its time, with right clocks too. It now uses the leader's own clock while that lies within a round trip above the bound.
With a wrong clock on the leader, a scan was still off by up to that round trip. [It now asks the clocks](bug-2260-scan-guesses-the-time.md).

**Cost.** While one follower's clock is ahead, requests for keys that it takes for overdue wait for a round trip. That was so only for the leader's own clock.

**Tests.** `LateCaptureTest.alsoByALeaderWhoseClockIsBehind`, `.alsoBesideAKeyThatEndsLater` and `.aScanListsAKeyJustUntilItsTime`, in virtual time. `participant.holds.one-slow-clock` has the planted `slow-leader-hears-one-peer`.
