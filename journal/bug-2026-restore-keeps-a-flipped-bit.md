# B2026: A bit that flipped during a restore was served

**Found by** an independent test. It flipped one bit in a founder's scratch folder during `node --found --restore`. A balance of 1000000 read as 9000000 under that node, and as 1000000 after a failover.

**Cause.** `RowSorter` kept its rows on disk with no checksum, and the table's checksums were made from what it read back.

**Fix.** The rows wait in a `ScratchFile`. Each has a CRC-32C that also covers its place, and the file's length and count stay in memory. All are verified before the sort, and each again as it is taken, together with the order.

**What else was considered.** A checksum for each buffer misses a buffer that is lost, a file that is cut short or missing, and a bit that flips while the mapped file is being sorted.

**Cost.** Four bytes of scratch space for each row, and three checksums of it. The pass that counted the rows is gone.

**Test.** `DamagedScratchTest`: every bit of a small file, lost and misplaced rows, and a flip after the sort.
