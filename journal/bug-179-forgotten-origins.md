# B179. After more than 64 restarts, a quiet shard could not refill a replica

**How it showed.** Two nodes of three were restarted 66 times, as in a crash loop, and one was then given an empty folder. It stopped itself with a broken promise, then refused its leader as of another history, and the shard stayed `degraded`.
An independent test of the core found it.

**Cause.** A log remembers its last 64 origins. The leader's snapshot was older than all of them, so the follower that had just installed it found no origin in common with its leader.

**Fix.** A follower never takes its log to differ from its leader's in the part that this leader has given it. To give every log with forgotten origins the benefit of the doubt was the other option, but an abandoned history could then have passed.

**Test.** `RestoredDisksTest.anEmptyDiskIsRefilledFromASnapshotWhoseOriginsTheLeaderHasForgotten`.

**Cost.** None. If the follower restarts or the leader changes before it has reached a remembered origin, it is emptied and copies again.

**Review.** An independent test reran the script, which passes. It did not reach a refill that is interrupted while the origins are forgotten.
