# B283. One reader of the feed ran small nodes out of memory in turn

**How it showed.** An independent test made nine small writes and 66 `MSET`s of 8 MB. One `feed` then killed two of three nodes with 512 MiB.

**Cause.** A scan that is bounded in bytes read 1, 8 and then 64 rows, guessing their sizes from those before.

**Fix.** `Disk.scanWhile` shows one row at a time, and a page ends with the row that fills it. Splits, copies and the sweep of votes use the same pages.

**Test.** `PagesTest.largeRowsBehindSmallOnesAreNotReadOnAGuess`.

**Cost.** None.
