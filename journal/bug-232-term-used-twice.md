# B232: a term is used twice after all disks go back

**Open. No cure has been tried.** `store.rollback.group-of-three` passed in the suite at 9a4ed8ce and 3cd80d13. At 6cb9cd21 it was inconclusive: no run reached "another shard depends on what the log lacks".
To learn how often that happens, we ran it six more times there, on four threads. Five held, and one found a violation that replays. The runs differ though the seed is the same.

All three replicas of a shard come back on older disks, one of them twice. Node 0 then wins term 4, which it had also won before. An `AppendEntries` from its first term 4 is still in flight,
and a follower that takes it fails "a leader never changes its own log" (`Follower.store`).

We read only the trace's crashes and last steps. From those, the disks seem to have gone back within limit 1. The message also outlives a restart of both its ends, which a TCP connection would not.

Two things need a fix: an election from disks should not reuse a term, and the check's 12 starting states sometimes fail to lead to its goal.
