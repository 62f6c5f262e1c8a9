# B291. Polling an emptied range stalled payments on other shards

**How it showed.** An independent test deleted 1.5 million keys of one range, and had 16 workers poll it. Most polls were refused, and payments on other shards went from 3 ms to 641 ms.

**Cause.** Each poll passed over all of RocksDB's tombstones, on a thread that other shards share. Only later writes would have had them compacted.

**Fix.** A scan that has passed over 10,000 tombstones has that stretch compacted in the background. A leader's scan that meets 100,000 dead entries in a row stops, and is put off until the compaction is done, or for a second at most. Then it runs to its end.

| Other option, none built | Why not |
|---|---|
| Return a short page, and where it stopped | RocksDB's Java interface does not say where it stopped, and every caller takes a short page for the end |
| Remember the stretches that are empty | One write and deletion in front of such a stretch costs the whole walk again |
| Compact whenever a file has many deletions | Every workload would pay, whether it scans or not |

**Tests.** `SpaceReclaimerTest.aScanOfAnEmptiedRangeIsPutOffUntilItsTombstonesAreGone` and `fewerTombstonesGoOnceAScanHasPassedOverThem`, and `ColdReadsTest.aScanIsPutOffOnlyOnceAndKeepsItsTurn`.

**Cost.** More compactions where scans follow deletions. While a scan is put off, the reads of its own shard wait behind it.

**Since then** the compaction, which rewrote the whole shard, [has been replaced](bug-2056-a-range-rewrites-its-shard.md).
