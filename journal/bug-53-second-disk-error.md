# A second passing disk error ended the process

**How it showed.** A node was starting again after a failed sync, and one open of `table/CURRENT` failed. The process exited with "Column families not opened".

**Cause.** RocksDB hides that error when it lists the column families, and then reports an invalid argument when it is opened. That counted as a bug, so `Keeper` gave up.

**Fix.** Whatever RocksDB throws while it is opened, apart from corruption, is now a fault of the disk, and is tried again.

**Test.** `FirstRowsTest.aTableThatWillNotOpenIsAFaultThatMayPass` failed before the fix. It provokes the same status in another way, since failing one system call needs a preloaded library.
The script that does so passes.

**Cost.** A table that can never be opened now leaves a node that was running waiting, with one warning, instead of ending it. A first start is still refused.

**Review.** An independent review reran the script, which passes. It also looked for damage that would now pass for a passing fault and keep a node waiting: a flipped bit at each of 200 places of a table file
cost just that replica.
