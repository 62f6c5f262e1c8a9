# B70. Recurring elections stop a split, and the forgetting of ids

**State: open.** An independent review found it at faa236d.

**How it shows.** A shard's preferred leader is paused for one second in every nine. For as long as that lasts, its split does not end and its ids are not forgotten. With
the default retention, one change of leader every 15 minutes is enough to stop all forgetting, so ids and deleted keys grow without bound.

**Cause.** `Aging` starts a whole generation anew in each reign, and `Splitting` a whole copy. Handing the lead back to the preferred node doubles the changes.

**The test.** `known-issues/run B70` runs [elections-stop-splits-and-forgetting.py](../known-issues/scripts/elections-stop-splits-and-forgetting.py), which is expected to
fail.

**The fix left to try.** Log the progress of a generation in steps of a few seconds. Do not hand the lead back during a copy, and call a split off after a few restarts,
so that its parent can be repaired.
