# B74. One spare node that the shards cannot reach stops every repair

**State: open.** An independent review found it at faa236d.

**How it shows.** A new node reaches the directory's nodes but no others, as behind a wrong firewall rule, and `status` calls it `up`. Two balancing moves to it never
end. Then an unrelated node dies, and its shards are not repaired until the cut is mended, though each has sound spares.

**Cause.** `Loads` always offers the emptiest node, and `Planner` drops a repair whose newcomer already has two arrivals, instead of trying the next node. The stuck moves
never count as stalled, since `TaskMonitor` asks only whether the shard has a leader.

**The test.** `known-issues/run B74` runs [one-spare-blocks-repairs.py](../known-issues/scripts/one-spare-blocks-repairs.py), which is expected to fail.

**The fix left to try.** Leave nodes that have the most arrivals allowed out of the `Loads` that repairs choose from. With a trial of that the script passed, but the test
suite was not run on it. Also aim a move anew when its newcomer has made no progress for the repair time.
