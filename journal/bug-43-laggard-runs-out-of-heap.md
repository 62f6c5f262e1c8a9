# B43. After a restart of all nodes, one that lagged runs out of heap

**State: open.** An independent review found it at faa236d.

**How it shows.** One node is down while large values are written, and then all nodes restart. The laggard dies with `OutOfMemoryError`, and its shards stay
`unavailable`, since they need all three. It took 480 MiB of writes with a heap of 512 MiB, and 2,000 MiB with the standard heap. The log's files were twice as large as
the manual allows.

**Cause.** A restarted leader can commit nothing until the laggard holds its whole log, and until then the laggard keeps every entry on its heap, because `StoredLog`
releases only committed ones. The log is so long because `EntrySizes` estimates it from an average that starts at 64 bytes with each leader, and moves slowly. The budgets
are also divided by the number of replicas at the founding, so they grow with splits.

**The test.** `known-issues/run B43` runs [restart-with-a-laggard.py](../known-issues/scripts/restart-with-a-laggard.py), which is expected to fail.

**The fix left to try.** Bound the recent entries in bytes, since `entryAt` already falls back to the disk. With a trial bound of 2 MiB the script passed, but the test
suite was not run on that. Count the bytes that are kept in place of the average, and divide the budgets by the current replicas.
