# B2123: The sorter kept a large row in memory for each bin

**Found by** an independent review of the code, and shown by a test of the sorter.

**Cause.** A row of over 16 KiB got a buffer of its own size, which was written only when the bin's next row came. A backup has over 500 bins, so values of 1 MiB could take that many MiB of heap.

**Fix.** A buffer is written as soon as it is full.

**Test.** `FirstRowsTest.aLargeRowDoesNotWaitInMemory`.
