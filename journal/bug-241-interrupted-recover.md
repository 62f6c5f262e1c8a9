# B241: an interrupted `recover` gave ids up, though two current logs survived

**Found by** an independent test. Both survivors restarted just after the generation began. The second run said that every shard may have lost writes, and the open ids got `-UNCERTAIN` for good.

**Cause.** A new generation voided all marks in the witness, and has no record until its directory serves. The survivors could not compare their disks, so `recover` took them for old.

**Fix.** As a survivor stores the pending generation, it also records its mark under that generation. Until there is a record, that mark confirms its disk. Its topology needs no record, since none is committed without one.
A node whose disk had not been confirmed has no such mark.

**Not chosen.** To carry the whole record over would stop a recovery from backups: its directory could never replace that later topology.

**Cost.** Each survivor waits up to 5 s for a witness that hangs. If `recover` names a new witness, an interruption still has the old effect.

**Test.** `GenerationTest.survivorsThatRestartAsTheirGenerationBeginsKeepTheirLogs`.
