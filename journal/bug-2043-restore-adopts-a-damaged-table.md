# B2043: A restore took in a damaged table file, which later cost all replicas of its shard

**Found by** an independent test. It flipped one bit of a shard's sorted file during a local `restore`. The cluster was `healthy` and confirmed payments, until one read met the block on all three replicas.

**Cause.** RocksDB ingests a file without verifying its blocks, and takes the file's checksum from the bytes as they then are. A start and the scrub compare only that checksum.
The scan that builds a filter of keys has since come to meet most such damage, but only if the filter has room, and it ended in a stack trace.

**Fix.** `TableFileBlocks` verifies the blocks' own checksums, which were made in memory. It reads each replica's copy, after RocksDB has summed it, so no damage falls between the two checks. The founding fails with one sentence that names the file.

**What else was tried.** `verify_checksums_before_ingest` has no setter in RocksDB's Java API. To verify the sorted file once would miss damage during the copies.
Every bit of a small file was flipped in turn: only the property `global_seqno` passes `SstFileReader.verifyChecksum`, and the ingestion refuses that.

**Cost.** One more read of each replica's file, mostly from the page cache. A file that an earlier release took in damaged is still found only by a read.

**Test.** `DamagedScratchTest`: `everyByteOfASortedFileIsVerified` and `aDamagedSortedFileIsNotAdopted`.
