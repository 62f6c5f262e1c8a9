# B268: `TXN` bypassed `-del` and `-set`

**Found by** an independent test. A user who was denied every command that deletes or overwrites did both through `TXN`.

**Cause.** Only the op `GET` was tied to its command.

**Fix.** `CommandRights.commandOf` names a command for every op, and the user needs it.

**Cost.** A user with `+txn` and without `+@read +@write` may need more commands.

**Test.** `ClientAccessTest.eachOpOfATransactionNeedsTheCommandThatItStandsFor`.
