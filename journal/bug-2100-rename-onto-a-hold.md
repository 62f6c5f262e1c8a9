# RENAME onto a hold deleted its money

**Found by** an independent test. `RENAME other hold` gave `OK`, and nothing went back.

**Cause.** Only the source had the condition that it is no hold.

**Fix.** The target has it too, just before it is written. So `PERSIST hold` earlier in the same `MULTI` still allows the rename.

**Cost.** One op in each rename.

**Test.** `ExecRepliesTest.aRenameDoesNotReplaceAHold`.
