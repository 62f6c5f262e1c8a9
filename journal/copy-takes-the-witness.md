# A trial of a cold copy stopped its original

**Found by** [an independent review](attack-on-the-witness.md). A copy ran at its original's addresses while that was down. `recover --witness SPARE` exited with 0, and the original then served nothing.

**Cause.** A restore must leave word in its former witness, or the nodes that it gives up would serve by it ([B208](bug-208-former-witnesses.md)). A trial must not. `recover` told them apart by new addresses, or by a directory that still writes there, and took all else for a restore.

**Fix.** It no longer guesses. If most folders are copies, at the same addresses, and reach a former witness that stands still, it refuses `--witness`. A restore does not need that flag then, and a trial needs new addresses.

**What is left.** Without `--witness`, such a run is the documented restore, and replaces the original. And a copy that reaches the original's witness only later leaves word there then, as after the loss of a share, unless `witness --forget-former` has been run.

**Cost.** To go back to a cold copy and change a sound witness takes two commands. The refusal takes 4 s.

**Test.** `NewWitnessRecoveryTest.aCopyAtTheOriginalsAddressesDoesNotTakeItsWitness`.
