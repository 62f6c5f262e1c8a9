# B321. An ended feed could keep its disk space

**How it showed.** In an independent test, `table/` still had 409 MiB two minutes after the feed had ended.

**Cause.** The batches go as one deleted range, and only later writes had RocksDB compact it.

**Fix.** `SpaceReclaimer` compacts any deleted range that has 16 MiB or more in files.

**Test.** `SpaceReclaimerTest.aLargeDeletedRangeGivesItsSpaceBack`.

**Cost.** Those compactions come sooner, also for a split's parent and for large votes.

**Since then** such ranges [must add up to a quarter of their shard](bug-2056-a-range-rewrites-its-shard.md).
