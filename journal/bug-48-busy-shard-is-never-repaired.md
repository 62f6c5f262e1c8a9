# B48. A busy shard's lost replica is never repaired

**State: open.** An independent review found it at faa236d.

**How it shows.** One disk of three is lost while one shard of 64, which holds 400 MiB, takes 5 MiB of writes a second. Whole copies are made and thrown away, one after
the other, until the writes stop. Meanwhile a restart of another node stops the shard.

**Cause.** Each replica keeps only as much log as the heap divided by the number of replicas, here 32 MiB (`ReplicationSettings`, `Peers`). So each copy ends behind the
log's base.

**The test.** `known-issues/run B48` runs [hot-shard-is-never-repaired.py](../known-issues/scripts/hot-shard-is-never-repaired.py), which is expected to fail. It cannot
tell on a machine that does not carry the load.

**The fix left to try.** Do not divide the limit for a follower that is copying, since the log is on disk; or raise it after each copy that came too late.
