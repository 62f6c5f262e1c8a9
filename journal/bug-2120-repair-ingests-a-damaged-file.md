# B2120: A repair ingested a damaged table file

**Found by** looking for the mistake of B2043 elsewhere, and shown by a test that flips a bit in the file of a running copy.

**Cause.** An `IncomingFile` rests on the disk while up to 64 MiB arrive, and was then ingested unverified. In the test, the scan for the filter of keys then met the damage, which costs the replica all that it has copied. By the code, without room for a filter every start and scrub would pass, as in B2043.

**Fix.** `TableFileBlocks` verifies it just before it is ingested. Damage is a failed write and no `DamagedDisk`: the node starts again and deletes the file, and the table keeps what it had.
A `DamagedDisk` that names no table file would set the tables of all replicas aside.

**What is left.** Damage in the moment between that check and the ingestion is found only by a read, and costs that replica. Damage to the eight bytes of `global_seqno`, which are written last, is refused by RocksDB with no file's name, and so the node copies all its tables anew.

**Cost.** One more read of each file, mostly from the page cache, on the thread of transfers.

**Test.** `DamagedScratchTest.aDamagedFileOfARepairIsNotIngestedAndCostsNoRow`.
