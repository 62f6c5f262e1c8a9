# B389: a restored cluster could not list the transactions of its backup

**Found by** reading, while [B242](bug-242-lost-list.md) was fixed. **It is fixed in part.**

**How it showed.** A cluster is restored from a backup, and later loses every replica of a shard. `recover` starts that shard empty. A transfer from before the backup whose id was there was not listed, and its resend debited the payer again.
A shard that only goes back is not affected, since it cannot go back to before the restore.

**Cause.** A backup has keys and outcomes, but neither the commit history nor the slots of an outcome's parts.

**Fix.** The loader records every committed or uncertain id in the history of the first eight shards, and of as many more as give each node one (`RestoredHistory`). The records have no slots, so every child of such a shard inherits them.
`recover` lists and marks them like any others, with a made-up attempt that began in 1970. The format of backups is the same, so old ones are covered.

| Rejected | Why |
|---|---|
| One other shard for each id | Shards that share their nodes are lost together |
| Every shard | Exact for lost ids, but hundreds of shards would each store all ids |

**Cost.** Each of those shards stores every restored id for as long as ids are kept, and each founder reads all of the backup's ids. Not measured.

**Test.** `UncertainOutcomeTest.aRestoredTransferIsListedOnceItsIdIsLost`.

**What stays open.**

- If the id survives and a key's shard is lost, the transfer is not listed, and its id still says `COMMITTED`. A resend applies nothing. `restored-transfer-is-not-listed.py` is meant to show it.
- With more than eight shards, later moves may put all of those with the records on nodes that are then lost. A resend then pays twice, as before.

Both need the history in the backup: a third section with a cursor of its own, to which the cut adds the parts that it takes from the change logs. That was not built.
