# B293. The feed was stuck for good at a huge batch

**How it showed.** In an independent test, nine transactions of 8 MB waited for one key during a short pause. Every reader then ended with "out of reach".

**Cause.** A write ends at 256 KiB, but the operations that the change log adds to it were not weighed. These transactions wrote little, so they shared a batch of 72 MB, and a reader took no reply above 64 MiB.

**Fix.** `ChangeLog.append` weighs each commit, so a batch has at most 256 KiB and one part. For batches that are stored already, the operator's commands take replies of up to 256 MiB.

**Test.** `ChangeLogTest.largeCommitsThatWriteLittleDoNotShareABatch`.

**Cost.** While the log is on, a very busy shard ends its writes sooner.
