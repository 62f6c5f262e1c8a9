# B324: `resume` and `upgrade` exited with 0 on a wrong secret

**Found by** an independent test. Both did so when they found nothing to do.

**Cause.** They used the secret only to make a change.

**Fix.** Both first prove it to a node, and so do `up` and `start` while nodes run. `start` had begun a node that no peer would talk to, and said that it answered. The nodes are asked all at once, and none that a signal has paused, so that a fault costs no time.

**Cost.** `start` waits 5 s if every node that runs hangs in another way.

**Test.** `FailClosedTest.aWrongSecretIsRefusedThoughThereIsNothingToDo` and `noNodeIsStartedWithAnotherSecretThanItsPeers`.
