# B48. A busy shard's lost replica was never repaired

**State: fixed, unless a node logs more than seven eighths of its heap during one copy.**

**How it showed.** One disk of three was lost while one shard of 64, which held 400 MiB, took 5 MiB of writes a second. Whole copies were made and thrown away, one after
the other, until the writes stopped. Meanwhile a restart of another node stopped the shard. An independent review found it.

**Cause.** Each replica kept only as much log as the heap divided by the number of replicas, here 32 MiB, though the other 63 kept nothing. So each copy ended behind the log's base.

**Fix.** The budget is one pool for the node (`LogBudget`). For a follower that answers, a replica may keep all that the node's other replicas leave, and the cap of 1 GiB for each is gone. While the pool is full, each replica that is beyond its
even share gives up an eighth of what it keeps, but never its share. Followers do the same with their own node's pool, since they keep what several leaders ask for. So a copier that stalls holds a heap's worth of log at most, and one
that dies holds a quarter of a share after 10 s, as before.

| Other option | Why not |
|---|---|
| Do not divide the limit for a follower that is copying | An empty node copies every shard at once, so a stalled one would hold a heap's worth for each |
| Double the limit after each copy that came too late | It wastes several copies, and has no bound. Each kept entry has a place in the shared log's index, on the heap |

**Tests.** In `LogBudgetTest`, a copy succeeds though twelve shares are written meanwhile, which fails if a replica may not borrow. Two more tests bound the log for a copier that stalls and for one that dies. The script that showed the bug
now sees the repair after 15 s under 5.0 MiB/s.

**Cost.** One lagging follower can now make a node use its whole budget for one shard. The budget is the same.

**The condition that stays.** A node must have more heap than it logs during one repair, as `docs/running.md` has always said, and it now says that an eighth must be spare. That advice was untrue unless all shards were equally busy.
A copy under more writes than that still starts again. To end it too, the copier would have to apply the log while it copies, or the shard would have to turn writes away. Neither was tried.

**The test of the remainder.** `known-issues/run B48` runs [copy-outlasts-the-log.py](../known-issues/scripts/copy-outlasts-the-log.py), which is expected to fail.

**The fix left to try.** Slow the shard's writers while its copier makes progress and the pool is nearly full. A copier that answers but has stalled must not stop them.

**Review.** An independent review read `LogBudget` for a log without a bound, and found none: a replica within its share keeps no more than that, and the others give way at each input while the pool is full. It added the test of the remainder.
