# B2056. A deleted or emptied range rewrote its whole shard

**How it showed.** An independent test put 600 MiB of documents and an outbox on one shard, emptied the outbox, and had four workers poll it.
After 15,000 entries, under 2 MiB, the node wrote 602 MiB of table files. After 150,000, payments on other keys stood still for 10 of 25 s.

**Cause.** The fixes of [B291](bug-291-polling-an-emptied-range.md) and [B321](bug-321-an-ended-feeds-space.md) each had RocksDB compact a range. A universal compaction ignores those bounds, and rewrites the whole family.
So did any deleted range of 16 MiB, such as a generation of a large shard's history. A scan that was put off also waited behind every such compaction of its node.

**Fix.** Nothing compacts a range any more.

- **For scans,** `TombstoneCleaner` looks for 32 or more tombstones between two rows, deletes each such gap as a range, and flushes. That changes no row, and RocksDB seeks past a deleted range.
  It holds the table's lock for spills from the search to the write, or it could delete a row that has just arrived. It has a thread of its own.
- **For space,** `SpaceReclaimer` compacts a family only once a quarter of its bytes are known to be dead. So it writes at most about three bytes for each that it frees. Deleted ranges of 16 MiB or more add up.
  A smaller share goes with the next ordinary merge, or with the sweep of a nearly full disk.

| The script, one run each | Before | After |
|---|---|---|
| Table files written after 15,000 entries | 602 MiB | 0 MiB |
| Payments stood still after 150,000 | 10 s | 0 s; the slowest took 0.3 s |

| Other option, none built | Why not |
|---|---|
| Levelled compaction, which keeps to its bounds | It writes several times as much [under the ledger](table-storage.md), and a loaded file is one piece |
| Compacting chosen files | A flush spans all keys, so RocksDB would add every file beneath it |
| RocksDB's `min_tombstones_for_range_conversion`, which is the same idea | It is marked experimental, and does nothing while the memtable is empty, as ours mostly are |
| Dropping the files that lie inside a deleted range | It would also drop later rows there, and is durable before the deletion is |

**Tests.** In `SpaceReclaimerTest`, `pollingAnEmptiedRangeDoesNotRewriteTheRestOfItsDisk` and `deletedRangesHaveTheirDiskRewrittenOnlyOnceTheyAddUpToAQuarterOfIt` count the bytes of new files.
The old code wrote 20 and 72 MB, against a limit of 0.2. `TombstoneCleanerTest` fails without the flush, and if the search is made outside the lock.

**Cost.** Up to a quarter of a shard may stay on the disk after its deletion, and a restart forgets which ranges those were. Where fewer than 32 tombstones lie between rows, scans step over them until the next merge.
A table's spills, and so those behind it on its node, wait while its gaps are searched. That takes as long as the scan did.
