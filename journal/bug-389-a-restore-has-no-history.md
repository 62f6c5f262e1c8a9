# B389: a restored cluster could not list the transactions of its backup

**Found by** reading, while [B242](bug-242-lost-list.md) was fixed. The fix below left [one case](#what-stays-open), and **[the fence](id-fence.md) has replaced it.**

**How it showed.** A cluster is restored from a backup, and later loses every replica of a shard. `recover` starts that shard empty. A transfer from before the backup whose id was there was not listed, and its resend debited the payer again. If its payee was there, its id still said `COMMITTED`.
A shard that only goes back is not affected, since it cannot go back to before the restore.

**Cause.** A backup has keys and outcomes, but neither the commit history nor the slots of an outcome's parts.

**Fix.** The loader records every committed or uncertain id in the history of the first eight shards, and of as many more as give each node one (`RestoredHistory`). The records have no slots, so every child of such a shard inherits them, and `Losses` takes them to touch every shard.
Their attempts are made up, with stamp 0. Every restored shard begins with that stamp forgotten, so only one that has lost the restored rows lacks them. In a full list they give way to transactions that are known to be lost. The format of backups is the same, so old ones are covered.

| Rejected | Why |
|---|---|
| One other shard for each id | Shards that share their nodes are lost together |
| Every shard | Exact, but hundreds of shards would each store all ids, and a restore could fill the disks |
| Listing only the ids whose own slots are lost | The first attempt. A transfer whose payee was lost stayed unlisted |
| Counting every surviving table as having the restored rows | Also in the first attempt. A child that goes back to before its copy has none |

**Cost.** Each of those shards, and each child of one, stores every restored id for as long as ids are kept. Each founder reads all of the backup's ids. When a shard is lost whole, every restored id is marked `UNCERTAIN`, also those that never touched it, and `recover` takes longer by that. An independent test restored 300,000 ids and lost one of eight shards: `recover` took 91 s on busy cores. At that pace, some 12 million ids need a longer `--timeout` than the default hour.

**Tests.** `UncertainOutcomeTest.aRestoredTransferIsListedOnceItsIdOrKeyIsLost` and `LossesTest.restoredIdsMayBeLostInAnySlotAndMakeRoomForOthers`.

## What stays open

With more than eight shards, moves may put all those with the records on nodes that are then lost. A resend then pays twice, as before. `restored-transfer-runs-again.py` shows it.

That needs the history in the backup: a third section with a cursor of its own, to which the cut adds the parts that it takes from the change logs. It would also make the list exact. It was not built, and cannot help a backup of 305d4910.
