# B69. A node with a bad sector or a hung disk is never replaced

**State: open.** An independent review found it at faa236d.

**How it shows.** A node's syncs block, with a spare node at hand and a repair time of 15 s. After 75 s it is `down`, and its shards are still `degraded`. A node with one
unreadable sector restarts for ever instead, and keeps its replicas too. Either way, an ordinary restart of a second node can then stop a shard.

**Cause.** `Roll` counts any report as health, unless the topology has just changed. `DiskFault` takes every read error for a passing one, and `Keeper` retries without
limit.

**The test.** `known-issues/run B69` runs [bad-sector-or-hung-disk.py](../known-issues/scripts/bad-sector-or-hung-disk.py), which is expected to fail. It covers the hung
disk. The script's argument `sector` shows the other.

**The fix left to try.** Let a node's report say whether it is verified and not hung, and count a node as dead once it has not been so for the repair time. With no spare
node, treat a read error at one place in three lives in a row as damage.
