# B88. `recover` never ends if no survivor has a log

**State: open.** An independent review found it while it attacked [the fix for B46](bug-46-recover-with-lost-tables.md). Its cause is older.

**How it shows.** Every surviving node has lost its `log/`, and whole tables survive. `status` advises `recover`, which waits "for the nodes to agree on the topology" until its time is up.
Nothing is erased, but nothing serves.

**Cause.** A host keeps its topology in the log's store, and starts no replica without one. The directory's table has the topology too, but only a host starts the directory.

**The test.** `known-issues/run B88` runs [no-survivor-has-a-log.py](../known-issues/scripts/no-survivor-has-a-log.py), which is expected to fail.

**The fix left to try.** Let `recover` read the topology from the best surviving table of the directory. We rejected falling back on the founding topology: if the groups have moved since,
it would restart them empty beside tables that have their data.
