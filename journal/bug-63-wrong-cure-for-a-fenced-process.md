# B63. `status` gives the wrong cure for a fenced process

**State: open.** An independent review found it at faa236d.

**How it shows.** A node is paused and replaced. The replacement is stopped, a second node restarts, and the first process is kept. The shard stays `unavailable` until
that process is restarted, but `status` does not name it, and says "Wait for an election".

**Cause.** The wait is intended, since the process cannot tell a stopped replacement from one that is cut off. But `ReplicaCondition` sees fencing only beside a leader,
and there is none.

**The test.** `known-issues/run B63` runs [fenced-process-is-kept.py](../known-issues/scripts/fenced-process-is-kept.py), which is expected to fail.

**The fix left to try.** Compare each process with the latest registration that any member knows, and advise its restart.
