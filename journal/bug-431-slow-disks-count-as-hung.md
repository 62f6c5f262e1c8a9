# B431. Slow disks counted as hung, and their shards lost their leaders

Found by following a lead of [B287](bug-287-a-hung-disk-keeps-its-vote.md), whose fix had caused it.

**How it showed.** Every `fdatasync` of three real nodes was delayed for 35 s, under a reader and a writer. Leaders handed over to members that were just as slow. These are the reads that were answered, in one run each:

| Each sync takes | 305d4910 | After B287 | Now |
|---|---|---|---|
| 1.5 s | 122 of 124 | 5 of 143 | 123 of 124 |
| 3.5 s | 45 of 108 | 0 of 173 | 9 of 162 |

All three refused nearly every write, and served again within 2 s of the fault's end.

**Cause.** The watchdog calls a disk hung once its probe has taken 3 s. But a probe waits for up to three syncs in a row: the lock file's, one of the log that is under way, and the log's next.

**Fix.** Machines are told that the disk hangs only once none of those syncs has ended for 3 s, and no longer as soon as one does. Operators are warned as before.

**What was not chosen.** A longer patience would delay the demotion of a disk that really hangs. A follower could answer and say that it hangs, but that is a new message.

**Cost.** A log that hangs on a volume of its own is given up a second later. With syncs of over 3 s on most members, a shard still refused most reads, which became [B409](bug-409-slow-disks-refuse-reads.md).

**Test.** `DiskWatchdogTest.aSlowDiskHasStalledOnlyWhileNoSyncEnds`.
