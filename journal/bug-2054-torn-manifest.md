# B2054: A torn end of RocksDB's manifest was taken for damage

**Found by** an independent test. It held the sync of a record that lay across two pages, killed the node, and zeroed the second page, as a power cut may. A sole node did not start again, and three nodes set all their tables aside.

**Cause.** `RocksFiles` knew two torn ends: a record that the file's end cuts off, and one that is all zeros. It called any other damage, without asking whether the record had been synced.

**Fix.** Before RocksDB opens the manifest, the records beyond the `SyncedEnd` are read. One flipped bit is mended. At the first bad record that lies in a blank sector, the file is cut, and a copy is kept as `torn-manifest`.
Good records may follow, since one sync can cover several. Nothing that was acknowledged depends on any of them. A compaction's record may be synced and yet lie beyond the `SyncedEnd`, but its inputs are then gone, which RocksDB reports as damage.

Each start begins a new manifest, of which the `SyncedEnd` said nothing until the first flush. To cut such a file could drop whole tables, and not to cut it would leave the bug for that flush. So a start now vouches for its manifest, and one that nothing vouches for is never cut.

**What failed.** The first form cut at any bad record beyond the synced end. `DataFolderTest` showed that it took a sector of ones for a tear. That is a failing disk, and is still reported.

**What is left.** A file system that shows stale bytes after a power cut, and not zeros, still gives damage. So does a tear in the few milliseconds between RocksDB's opening and the vouching.

**Cost.** Three syncs at each start.

**Test.** `ManifestEndTest`: `soIsAnUnsyncedEndOfWhichAnySectorIsBlank`, and the four after it for what must still be noticed.
