# B377: A manifest that had lost its end cost a sole replica its data

**Found by** an independent test. It cut the last record off RocksDB's manifest on a stopped cluster of one node, or zeroed it. The start reported no damage, and deleted the intact file with 100 confirmed writes, which the log had forgotten.

**Cause.** Such an end looks like a write that a crash tore, as it did in the log (B240). RocksDB then deletes the files that the manifest does not name.

**Fix.** The table gets the log's `SyncedEnd`. Before a flush or an ingested file is acknowledged, it records how far the manifest is synced. A manifest that ends before that is damaged, at a start and to the scrubber. A node with peers then copies its tables anew, and a sole one leaves its folder as it is.

**What failed.** The first form recorded the file's length. An independent review saw that this could include half of a record, and so make a sound folder count as damaged.

**Cost.** Two more syncs for each flush. A folder of an earlier release is covered from its first flush.

**Test.** `ManifestEndTest`, at every length of the manifest.
