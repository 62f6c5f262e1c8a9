# B266: The restore of a closed cluster was open to all

**Found by** an independent test. `backup`, `restore` and `up` turned a cluster with `--secure` into one that served every key without a login.

**Cause.** A backup had nothing about logins, so `restore` founded a plain cluster.

**Fix.** `backup` asks every node, before and after the copy, whether clients must log in (`PIECEWISE LOGINS`). One yes puts `needs_logins` in the manifest. `restore` then makes a secure cluster, and `node --found --restore` refuses to found a node that would be open.

**Not taken.** Putting the users in the backup: a restore would revive all who were deleted since, and every backup would hold hashes.

**Cost.** A field in the manifest, which the earlier release refuses. An earlier backup does not have it and keeps its checksum. At first it restored as an open cluster, with a note. Now `restore` and a founder that would be open refuse it, until the operator gives `--secure` or `--insecure`. Making it secure unasked would have broken the clients of an open cluster without a word. A script that restores such a backup needs the flag.

**Test.** `FailClosedTest.theRestoreOfAClosedClusterNeedsLogins`, and `OldFoldersTest.aBackupIsRestored`.
