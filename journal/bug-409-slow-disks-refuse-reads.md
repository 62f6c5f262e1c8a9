# B409. With slow disks on all members, a shard refused its reads

The measurements for [B431](bug-431-slow-disks-count-as-hung.md) showed it. The fix of [B287](bug-287-a-hung-disk-keeps-its-vote.md) had caused it.

**How it showed.** Every `fdatasync` of three real nodes took 3.5 s, for 35 s. A key that nobody wrote was read four times a second.

| Build | Reads answered, in each run |
|---|---|
| 305d4910 | 140 of 140 |
| After B431 | 13 of 140 |
| Now | 88 of 140 in the first, and all in four more. All in one run with syncs of 6 s |

That first run kept no logs, and its cause is not known. Any change of leader takes three syncs in a row, in every build.

**Cause.** A disk counts as hung from the third second of a sync. A hung follower sent its leader nothing, so reads were not confirmed and the leader stepped down.
A hung leader handed over at once, to a follower that was just as slow but out of step with it.

**Fix.** A hung follower answers, with -1 for the index that it holds. That confirms reads and keeps the leader in office. For all else the follower counts as silent, so it is still demoted.
A hung leader hands over only after 6 s in which it hung throughout and the followers that a quorum needs never did. A disk that is as slow says so within 5 s.

| Other option | Why not |
|---|---|
| A longer patience in the watchdog | It only moves the fault to slower disks |
| A new field or message | Every replica would have to know the cluster's version. A leader of 305d4910 takes -1 for a late answer |

**Cost.** A leader whose disk hangs hands over 6 s later. Its followers commit without it meanwhile.

**Tests.** `HungDiskTest.hungFollowersStillConfirmReads` and the four cases of `aLeaderStaysWhileAllDisksAreAsSlow` fail without the fix.
