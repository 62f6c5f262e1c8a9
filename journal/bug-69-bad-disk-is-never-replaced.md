# B69. A node with a hung disk is never replaced

**State: open.** An independent review found it at faa236d. Its other half, a node with a bad sector, [is fixed](bug-69-bad-sector.md).

**How it shows.** A node's syncs block, with a spare node at hand and a repair time of 15 s. After 75 s it is `down`, and its shards are still `degraded`. An ordinary
restart of a second node can then stop a shard.

**Cause.** `Roll` counts any report as health, unless the topology has just changed.

**The test.** `known-issues/run B69` runs [bad-sector-or-hung-disk.py](../known-issues/scripts/bad-sector-or-hung-disk.py), which is expected to fail.

**The fix left to try.** Let a node's report say whether its disk hangs, and count a node as dead once it has hung for the repair time.
