# B354: a late failover after `recover` ends the feed

**Open.** An independent test of the fix of [B337](bug-337-a-failover-after-recover.md) found it.

**How it shows.** `recover` lists a dated id. After the retention time the shard forgets it, and its leader then restarts. Every cursor expires, and the id is `-UNCERTAIN` again. Nothing is lost.

**Cause.** Each replica keeps the listed ids until it has led. `Keyspace.markUncertain` knows a repeat only by the id's row, which is gone by then.

**Not yet tried.** Followers drop their lists once the marks have committed.

**Test.** `known-issues/B354`, which is expected to fail.
