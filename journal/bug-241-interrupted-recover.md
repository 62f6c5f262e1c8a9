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
