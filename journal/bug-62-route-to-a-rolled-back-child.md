# B62. A node keeps a route to a child that `recover` rolled back

**State: open.** An independent review found it at faa236d.

**How it shows.** Parent and child are lost just after one coordinator has learned of the split, which `recover` then rolls back. With all shards `healthy`, that node
answers `-TRYAGAIN` for the child's slots until it is restarted.

**Cause.** `Coordinator` merges each new map into its own, so it can never drop a route that only it remembers.

**The test.** `known-issues/run B62` runs [writes-during-recover.py](../known-issues/scripts/writes-during-recover.py), which is expected to fail. It depends on a race.

**The fix left to try.** Replace the coordinator's map, and do not merge it, when the topology's epoch skips.
