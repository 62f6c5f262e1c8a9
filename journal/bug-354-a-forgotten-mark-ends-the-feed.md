# B354: a late failover after `recover` ends the feed

An independent test of the fix of [B337](bug-337-a-failover-after-recover.md) found it.

**How it shows.** `recover` lists a dated id. After the retention time the shard forgets it, and its leader then restarts. Every cursor expires, and the id is `-UNCERTAIN` again. Nothing is lost.

**Cause.** Each replica keeps the listed ids until it has led. `Keyspace.markUncertain` knows a repeat only by the id's row, which is gone by then.

**Fix.** A mark is no news if the id has no row and the shard refuses its deadline, which holds for every forgotten id. No resend could take effect before that mark either, so no reader of the log has missed anything.

**Not taken.** Followers drop their lists once the marks have committed: one that is down then still keeps its own. Skipping the mark of an expired id: it may be a first mark, and `-EXPIRED` would invite a retry under a new id.

**Cost.** None. Such an id still answers `-UNCERTAIN` for another retention time, which is true.

**Test.** `ChangeLogTest.norDoesOneThatHasBeenForgottenSince`.
