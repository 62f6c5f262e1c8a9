# A former witness confirmed old disks

**State: fixed, but for the snapshots of [B243](bug-243-the-last-record.md).**

**How it showed.** [An independent review](attack-on-the-witness.md#what-is-still-open) unmounted the witness, took snapshots, and named another witness. The share came back while the cluster ran.
When the disks then went back, they read the former witness, whose last record was older than they were, and served an old value.

**Causes.** The topology remembered one former witness, so a second change dropped the first. And after `recover --witness` the former one was of another generation, which the store refused to write to.

**Fix.** The topology lists every former witness until it has answered a `Witness.Forward`. Being in the topology, the list survives elections, restarts and the loss of the directory's log.
The record is written in the former witness's own generation, so the disks of its time can read it and follow it. If it names a successor already, which a recovery from older disks has lost, that one joins the list.
`status` names those that are left.

| Option | Why not |
|---|---|
| Write the record in the present generation | With `recover --witness none`, old disks would be superseded by a generation that has no witness to go on to, and a later recovery would not follow it |
| Always tell the former witness after `recover --witness` | A trial restore knows its original's witness, and would stop the original. So `recover` drops the list if most nodes have new addresses, or if another directory still writes there |
| Take an empty folder for an erased witness | It looks just like a share that is not mounted. `witness --forget-former` takes the operator's word |

**What is left.** If the former witness is out of reach from before the snapshots until the disks have gone back, the nodes see their old disks and a witness that nobody could change.
That is byte for byte what a power cut during the share's outage leaves, after which they must serve. It is [the first limit](../docs/promises.md#what-no-system-could-notice), and it was the scene of the review's script.
A copy at its original's addresses that reaches the original's witness while the original is down then took that witness even with `--witness`, until [that was refused](copy-takes-the-witness.md).

**Tests.** `WitnessTest.norAfterTwoChangesAndARestart` and `norAfterARecoveryThatNamesAnother`, and three cases of `WitnessWriterTest`. The first two fail with the two causes put back.

**A test that failed on a slow machine.** `disksFromBeforeAChangeOfWitnessDoNotServeByTheFormerOne` failed once, and no log was kept. Reading found two races, both in the test. It listed the former witness after mounting it, and
waited for a change that might have come already. And it killed the nodes as soon as that witness was told, when the new one might hold no mark later than the snapshots. It now waits for both conditions.

## The rest

An independent test showed what was left, whose script had been deleted while it still failed. It is back as `StaleRecordTest.aFormerWitnessThatWasNeverToldConfirmsNoDisk`.
A power cut during the share's outage need not serve unattended, and [a stale record now vouches for nothing](bug-236-stale-record.md).

To demand `--forget-former` for a change away from a witness that is out of reach was considered. It prevents nothing: the snapshots that still pass do so whether or not the witness was changed. And it would refuse the documented cure for a lost share.

**A race.** A write to the former witness may hang, and land after the record that names the successor. That record took the next free position, which could be below the hung write's, and so was replaced.
It now goes above the directory's own position. `WitnessStoreTest.aWriteThatLandsLateDoesNotMakeAFormerWitnessForgetItsSuccessor` shows it on real files.
