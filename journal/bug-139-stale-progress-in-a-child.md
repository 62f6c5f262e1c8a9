# B139. A child could cut its first generation short

**How it showed.** An independent review of [B70's fix](bug-70-elections-stop-splits.md) found it by reading. In a test, a child's first generation lasted a millisecond.
So its ids could go early by up to a generation, which is a fifth of the time for which they are kept, and all of the margin beyond the retention time.

**Cause.** A leader that is elected during a copy reads the progress of aging from the unfinished table, and reads the table again when the copy ends. If that row was gone by then, as it is when a generation has just begun, the old figure stayed.

**Fix.** Each reading of the table starts from no progress.

**Test.** `ElectionsTest.aChildDoesNotCountTheProgressOfAnEarlierCopy`, which fails without the fix. It was not shown on real processes.

**Cost.** None.
