# B48. A busy shard's lost replica was never repaired

**State: fixed**, in two steps.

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

**Review.** An independent review read `LogBudget` for a log without a bound, and found none: a replica within its share keeps no more than that, and the others give way at each input while the pool is full.
It also showed what remained: a copy still started again for ever if its leader's node logged more than seven eighths of its heap during each.

## The second step: slow the writes after a copy in vain

**Fix.** A leader's table tells its log of each full chunk that it sends (`Log.Copied`). From these a `Repair` knows whether the copier makes progress, and for how many heartbeats. When the copier begins again because the log has
been cut past its copy, the leader divides half of the log that it was able to keep by those heartbeats, and its `Throttle` appends no more than that in each. If that copy is in vain too, the pace is worked out again, and is lower.
Proposals wait in order, in no log, so to the protocol they are only late. The participant's own limits bound them.

The limit ends when the follower has caught up or restarts. It is lifted while the follower is unreachable, which takes 2 s at most, and after 10 s without a further chunk or entry. Asking for one chunk again and again is no progress.

| Other option | Why not |
|---|---|
| Stop the writes while the pool is nearly full | A large shard would take no writes for most of its copy, which is worse than the bug |
| Slow them during the first copy | The leader does not know how long it will take, and would slow repairs that need no help |
| Have the copier apply the log while it copies | It changes what a follower acknowledges, and still does not end if the writes outrun the link |

**Tests.** `LogBudgetTest.afterACopyInVainWritesAreSlowedUntilTheNextHasEnded` fails without the limit. Three more show that a copier which dies, stalls or restarts holds nothing back, and one that a copy which begins again for another reason
slows nothing. `PacingTest` covers the table's part. No check reaches the limit, since the checker's pools have no bound. The known issue's script lost one disk of three under 10 MiB of writes a second, with a copy of 40 s and a heap of 256 MiB.
The repair had never ended, and now ended after 96 s, with 6.3 MiB/s of writes on average.

**Cost.** One whole copy is still wasted. During the next, the shard writes about half of its node's heap in all, or less if other shards hold the pool, and writes wait for heartbeats, which are half a second apart. Under more load than that they queue, and
may time out or be refused, and transactions hold their keys on other shards meanwhile. A very slow copier that does make progress slows the shard for as long as it needs. What a leader has learnt ends with its reign,
so such a repair needs one leader to last for two copies. `Log.Copied` is a new type, but is neither stored nor sent to another node.

An independent test reached the throttle twice under faults. Both repairs ended, and no answer was wrong. Reads on the slowed shard waited too: up to 1 s beside values of 64 KiB, and up to 4.7 s beside values of 1 MiB.
