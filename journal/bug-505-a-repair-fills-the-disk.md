# B505: a repair can fill a small disk, and its node then stands still

**Found by** an independent test of [B388](bug-388-half-a-copy-has-half-a-transfer.md)'s fix, which probably caused it. It is open, and no fix was tried. Nothing was lost.

**How it showed.** A shard had 240 MB of rows that do not compress, under steady writes, and a node with a heap of 256 MB had the 1,232 MB of disk that the guide then asked for. It fell behind, and its first or second repair filled the disk, in two runs of two. With 235 MB free again, RocksDB still lacked its headroom, and the shard stayed `degraded` for the minute that it was watched.
305d4910 ended three such repairs, with a peak of 1,116 MB. On a larger disk the peak was 1,670 MB.

**Cause,** as inferred. The replaced rows and a discarded before-image are only range-deleted. So they, the image, the new rows and a compaction's output all need room at once.

**Meanwhile,** the guide asks for three times the largest shard, where it asked for once. That is no fix.

**A way to fix it.** Compact the ranges that a copy has deleted before the next step takes more room. Whether a restart or more room frees the node was not tried.

**Test.** None shows it.
