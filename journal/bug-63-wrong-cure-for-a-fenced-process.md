# B63. `status` gives the wrong cure for a fenced process

**State: fixed.** An independent review found it at faa236d.

**How it showed.** A node is paused and replaced. The replacement is stopped, a second node restarts, and the first process is kept. The shard stays `unavailable` until
that process is restarted, but `status` does not name it, and says "Wait for an election".

**Cause.** The wait is intended, since the process cannot tell a stopped replacement from one that is cut off. But `ReplicaCondition` sees fencing only beside a leader,
and there is none.

**Fix.** Without a leader, a process counts as fenced if any fellow has registered a later one. The cure is to restart it once no other process has its id, and `recover` is not offered for that.

**Two other cures were wrong.** An erased node waits for the founders in its description, and `status` advised to start or give up those that had been removed. It now leaves them out. And while the directory is out,
the nodes that answer may [know nothing of newer ones](bug-76-every-topology-is-damaged.md). So any advice to `recover` the directory now says to start every node that has its disk first, listed or not.

**Tests.** `SurveyTest` has a case for each of the three, and each fails without its fix. The script passes.

**Cost.** None.

**Review.** An independent review read the fix and found no fault. One test had stopped passing, since [B76's fix](bug-76-every-topology-is-damaged.md) gives another cure when no node has a topology. It now has a node with one, and still fails without its fix. The script passed again on the merged code.
