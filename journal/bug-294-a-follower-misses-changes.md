# B294. `feed --follow` waited for ever after new addresses or a new authority

**How it showed.** An independent test moved a node to other addresses, and changed the certificate authority, each under a running reader. New readers worked.

**Cause.** The reader kept the description and the authorities that it had read at its start.

**Fix.** While a shard is silent, `BackupRouter` reads both again, as a new reader would. It takes a description only if that is of the same cluster. Backups do the same.

**Test.** `FeedTest.aFollowerFindsItsClusterAtNewAddresses`. The change of authority has no test in the project.

**Cost.** None.
