# B430. A leader whose disk hung made itself indispensable

Found by following a lead of [B287](bug-287-a-hung-disk-keeps-its-vote.md), with the real replicas driven by hand. It was not shown on real processes.

**How it showed.** The leader's disk hung while one follower was cut off. The follower came back after half a minute, and the two sound members still committed nothing.

**Cause.** A leader begins a change of members once a quorum of the new voters is in step, and it always counted itself. It demoted the absent follower, which left two voters, of which it was one. A joint mark cannot be taken back, and this one could not commit. A move to members that need the leader did the same.

**Fix.** A leader whose disk hangs appends no joint mark. It still ends a change that has begun. If the others are a quorum it hands over, and the directory repeats its order.

**What was not chosen.** The leader could wait for its own sync of the last mark, as it does for a follower's. But an idle log has synced its last mark long before a demotion.

**Cost.** None. A disk that hangs in the last 3 s before the mark, or after it, is still a voter that has failed.

**Tests.** `HungDiskTest.aHungLeaderDemotesNobodySoThatTheOtherTwoCanGoOn` and `aHungLeaderBeginsNoChangeThatNeedsItsDisk` fail without the fix.
