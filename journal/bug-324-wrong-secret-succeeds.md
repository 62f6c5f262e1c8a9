# B324: `resume` and `upgrade` exited with 0 on a wrong secret

**Found by** an independent test. Both did so when they found nothing to do.

**Cause.** They used the secret only to make a change.

**Fix.** Both first prove it to a node, and so does `up` while nodes run.

**Cost.** None.

**Test.** `FailClosedTest.aWrongSecretIsRefusedThoughThereIsNothingToDo`.
