# B343: a second orderly stop needed `resume`

**Found by** an independent test. [The fix of B236](bug-236-stale-record.md) had caused it. All nodes were stopped twice while the share was out, and waited once it was back.

**Cause.** A stop deleted the file `running` only if the start had passed its check.

**Fix.** It also does if the start had found no such file. It costs nothing.

**Test.** `WitnessTest.aRestartOfAllWaitsForAWitnessThatIsAwayAndNothingElseDoes`.
