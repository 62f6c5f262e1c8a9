# B273: `acl` reported a change that took effect as bad input

**Found by** an independent test. The reply to `SETUSER cards >new <old` was lost. The resend failed since `old` was gone, and the `DELUSER` in the next line was never sent.

**Cause.** Each resend was a new change, and was checked anew.

**Fix.** `acl` checks a change once, and then sends it under one id and one fence to node after node. The directory repeats the outcome of an id.

**Cost.** None.

**Test.** `AclVerbTest.aResendHasTheOutcomeOfItsChangeAndUndoesNoLaterOne`.
