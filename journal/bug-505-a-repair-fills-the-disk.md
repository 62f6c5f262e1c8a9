# B505: a repair can fill a small disk, and its node then stands still

**Found by** an independent test of [B388](bug-388-half-a-copy-has-half-a-transfer.md)'s fix, which probably caused it. Nothing was lost.

**How it showed.** A shard had 240 MB of rows that do not compress, under steady writes, and a node with a heap of 256 MB had the 1,232 MB of disk that the guide then asked for. It fell behind, and its first or second repair filled the disk, in two runs of two. With 235 MB free again, RocksDB still lacked its headroom, and the shard stayed `degraded` for the minute that it was watched.
305d4910 ended three such repairs, with a peak of 1,116 MB. On a larger disk the peak was 1,670 MB.

**Cause,** as inferred. The replaced rows and a discarded before-image are only range-deleted. So they, the image, the new rows and a compaction's output all need room at once.

**Fix.** With [B515](bug-515-full-disks.md). Close to its limit a node merges its tables, which frees the replaced rows and a discarded image. Once half of its reserve is gone, its replicas drop the chunks of their copies, until there is room again.
The node serves its other shards meanwhile, and `status` says that its disk is nearly full. To the protocol this is a lost message, so no model changed.

A repair still needs room for the old rows, their image, and a merge of both. Where that is lacking it now waits, and does not end. The guide still asks for three times the largest shard.

**Test.** `FullDisksTest.aCopyThatWouldFillItsDiskWaitsForRoom`, with a replica that began empty.
