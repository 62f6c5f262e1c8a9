# B164. A `WATCH` from before `recover` missed a write from after it

**How it showed.** A client watched a key through a node that stayed up. The key's shard lost its last write, and `recover` restarted it. Another client then deposited 5,000, and the first client's `EXEC` overwrote that.
An independent test of the clients' side found it.

**Cause.** A watch is the key's version, which counts its writes. A table that has lost writes gives the same versions out again.

**Fix.** The versions that clients see are masked with the name of the shard's last forced restart (`VersionMask`), so no watch from before it holds. The name is stored in the table, and a child inherits it, so a later split or election spoils no watch.
A split that is made again gives its child a new name too, since an earlier child may have served those slots.

| Other option | Why not |
|---|---|
| `recover` tells every node to spoil its watches | A node that only coordinates may be paused meanwhile, and an `EXEC` may be under way |
| Begin a new generation | That would forget ids early, and a shard that starts empty does not know its old generation |
| Mix a hash of the value into the version | Every watch would then have a small chance of missing a write, with no fault at all |

**Tests.** `ReconciliationTest.aWatchFromBeforeALossSeesTheWriteThatTakesItsVersion` fails without the mask, and `aWatchFromAfterALossOutlivesTheLogsMemoryOfItAndASplit` without the stored name.

**Cost.** After `recover`, every earlier watch on a restarted shard gets null or `-TRYAGAIN`, even if its key lost nothing. The table has one more row. The shard's model has no mask, so `conform` is inconclusive about a shard that has been restarted by force, and about its children.

**Review.** An independent test broke the first fix with a shard whose disks had all gone back in place. It served by itself, so `recover` named its loss but did not restart it, and its mask stayed. `recover` now has such a shard log a new name
before it goes on (`aLossThatAnOperatorNamesEndsWatchesForGood`, and the end of `RestoreTest.disksFromEitherSideOfATransactionServeOnlyOnAnOperatorsWord`). Until `recover` is run, or if no other shard cites the lost write, nothing shows that loss:
see [B23](bug-23-copies-of-running-nodes.md).
A second test split that shard before `recover`, and its child kept the old mask. In that scene every shard now logs the new name (`RestoreTest.noWatchOutlivesThatLossInAShardThatIsSplitOffSince`), so every earlier watch ends.
`recover` then named only the parent's slots, and did not list the half-applied transaction: see [B187](bug-187-a-loss-before-a-split.md).
