# B325. After `recover`, a cursor one batch beyond the survivor was accepted

**How it showed.** An independent test had `recover` give up just one payment that a reader had seen. The reader went on, kept that payment, and missed three later ones.

**Cause.** The gap after the loss got the survivor's last number plus one, which was that of the lost batch.

**Fix.** That of [B239](bug-239-a-cursor-across-a-gap.md): no gap gets a number that was used.

**Test.** `ChangeLogTest.aCursorAtTheOnlyBatchThatWasLostHasExpired`.
