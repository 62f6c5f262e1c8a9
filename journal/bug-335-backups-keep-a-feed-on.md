# B335. Backups kept an unread feed on, with no bound of 16 MiB

**How it showed.** An independent test read the feed once, and then only took backups, more often than the retention time.

**Cause.** A backup renewed the feed's lease, and kept the reader's unlimited allowance of bytes.

**Fix.** The allowance now counts the ticks since the last read, downwards from the largest number. After the retention time it falls to a backup's 16 MiB. A field of its own would be plainer, but the earlier release reads this row as it is.

**Test.** `ChangeLogTest.backupsDoNotKeepOnAFeedWhoseReaderHasGone`.

**Cost.** None.
