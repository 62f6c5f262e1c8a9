# B319: `INFO`'s count of keys was as old as the `INFO` before it

**Found by** an independent test, with 256 shards and slow links. Half a minute after the last write, `db0:keys` was 1,000 for 2,000 keys.

**The cause.** A node counts only when asked. It waited 250 ms for a count that took a second, and then gave the last one, however old.

**The fix.** If the last count began 10 s ago or more, `INFO` waits up to 1.75 s for the new one. Should that not suffice, it leaves the line out, as it does before a node's first count. A count that fails keeps the old figure, as the manual says.

**Rejected.** Counting all the time: every node would ask every shard, though nobody looks. Waiting without a limit: a request is answered within 2 s.

**What it costs.** Such an `INFO` takes as long as the count, and up to 1.5 s while a shard is down.

**Test.** `KeyCounterTest`.
