# B24. Replaced processes that came back decided differently

**State: fixed, as far as a node can tell.** An independent review found it at faa236d.

**How it showed.** Two machines of a shard were paused together, and their nodes were started elsewhere from copies of their folders. The first two woke, cut off from the
rest. They read an old value after a newer one was acknowledged, and one id got `COMMITTED` there and `DECLINED 0` at the replacements. By a second route, a replaced
process restarted while its replacement was cut off, another node lost its disk, and a write that the third had missed was lost.

**Cause.** A copied folder looked like a restart. So two copies and the third node were a quorum of all members, while the two originals were still a trusted majority. In the second route the old process,
the blank node and the laggard were such a quorum.

**Fix.** Each replica has a *place*: a number that its folder keeps and a copy of its files does not (`Place`), plus its peer address, which a clone of the whole disk does not keep. A log that was last cleared at another place
counts as a lost one until it has been cleared again, and a majority of lost logs neither elects nor commits. The two replacements therefore wait, and `status` says why. Each registration also records its place, so an
election counts a process as lost if the log has since registered another for its node.

**Tests.** In `RestoredDisksTest`: `oneCopiedDiskCatchesUpButTwoWaitForAnOperator`, `aLeaderCommitsNothingWithTwoReplacementsWhoseOriginalsMayRun` and `aReplacedProcessThatRestartsCountsAsALostDisk`.
Also `PlaceTest`, and `RestoreTest.copiesOfMostFoldersServeOnlyOnAnOperatorsWord` on real processes. The script of the second route passes. That of the first no longer gets a write through the replacements.

**Cost.** To restore a backup by copying files, or to give most of a shard's nodes new folders or peer addresses at once, now needs `recover --accept-data-loss`. One node at a time needs nothing. A file system whose inode numbers
change between mounts would make every restart of all look like that.

**Where no fix is possible.** Two originals that are cut off together are a majority, and must serve. So the replacements can only wait, and an operator who runs `recover` must first make sure that the originals never run again.
A clone of a disk at the same address, in a network that is split between the two, sees exactly what a restart sees.

**Review.** An independent review read `Place` for a crash at each of its steps, and found none that turns an original into a copy. It did not try a power cut or a full disk. A lone node on a copy waits, says why, and serves after `recover`.
`aLeaderCommitsNothingWithTwoReplacementsWhoseOriginalsMayRun` fails if a log does not know that it was copied, `aReplacedProcessThatRestartsCountsAsALostDisk` without the place in registrations,
and `copiesOfMostFoldersServeOnlyOnAnOperatorsWord` when every folder has the same place.
