# B241: an interrupted `recover` gave ids up, though two current logs survived

**Found by** an independent test. Both survivors restarted just after the generation began. The second run said that every shard may have lost writes, and the open ids got `-UNCERTAIN` for good.

**Cause.** A new generation voided all marks in the witness, and has no record until its directory serves. The survivors could not compare their disks, so `recover` took them for old.

**Fix.** As a survivor stores the pending generation, it also records its mark under that generation. Until there is a record, that mark confirms its disk. Its topology needs no record, since none is committed without one.
A node whose disk had not been confirmed has no such mark.

**Not chosen.** To carry the whole record over would stop a recovery from backups: its directory could never replace that later topology.

**Cost.** Each survivor waits up to 5 s for a witness that hangs.

**Test.** `GenerationTest.survivorsThatRestartAsTheirGenerationBeginsKeepTheirLogs`.

## With `--witness`

**Cause.** The generation began in the new witness, but until the directory had served, the survivors' topology named the former. That was lost, or of another generation, so their marks had no record.

**Fix.** Before the generation begins, each survivor stores the new location and puts its mark there. Once it is of that generation, its `WitnessRedirect` leads its marks and its lease there, until its topology has other settings. A request that hangs at the former witness is given up. The restart check is unchanged.
This also spares `recover` the wait of B371: the new witness has had every survivor's marks for seconds when it returns.

**Not chosen.** Carrying only the one mark, for the next run to compare. Survivors go on serving, so that record would be stale.

**What is left.** With `--witness none` there is no record, as in any cluster without a witness: run `resume` after the restart.

**Cost.** A small file, `witness-of-…`, in each data folder for each such recovery. 305d4910 ignores it.

**Test.** `NewWitnessRecoveryTest.survivorsThatRestartBeforeTheirTopologyNamesItKeepTheirLogs`.

## Before the generation begins

**Found by** an independent test. The witness was lost. `recover --witness` and both survivors were killed before the generation had begun, and the survivors restarted. The second run said `UNKNOWN`, and that the latest writes may be lost. None was.

**Cause.** Such a run has changed nothing. So this is a restart of all nodes without a witness, and nothing vouches for their disks.

**Why it stays.** In run A, the survivors restart on their present disks. In run B they go on serving for a while, and then restart on snapshots from the moment at which they died in A. With the witness lost, nothing outside the disks has recorded the difference. In B writes are lost, so `recover` must say that they may be.
It could be told by the operator, and `resume` is that word. `status` advises it there, and after it the second run says that nothing is lost.

| Option | Verdict |
|---|---|
| Believe the marks that were put in the new witness for the pending generation | Survivors record nothing there until they enter it, so those marks are the same in A and B |
| Record each mark there from the redirection on | It only moves the window, to before the redirection |
| `recover` refuses such disks without a new flag | Every restore from backups without their witness would need that flag, which breaks the documented procedure. Not built |

**Closed** as [no bug](id-fence.md#closed-without-a-change): what `recover` says there is true.
