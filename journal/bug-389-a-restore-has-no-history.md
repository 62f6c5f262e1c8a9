# B389: a restored cluster cannot list the transactions of its backup

**Found by** reading, while [B242](bug-242-lost-list.md) was fixed. **It is open, and a fix is left to try.**

**How it shows.** A cluster is restored from a backup, and later loses every replica of a shard. `recover` starts that shard empty. A transfer from before the backup whose id was there is not listed, and its resend debits the payer again.
A shard that only goes back is not affected, since it cannot go back to before the restore.

**Cause.** A backup has keys and outcomes, but neither the commit history nor the slots of an outcome's parts.

**The fix to try.** A third section in the backup. Its pages need a cursor of their own, since the history is not ordered by slot. The cut must add the records of the parts that it takes from the change logs, and the loader must give each record to the new owners of its slots. That is a new format of backups, and was not built.

**Test.** `restored-transfer-runs-again.py`, which is expected to fail.
