# B36: real bugs were blamed on models, and unchanged code could "confirm" a failure

**How it showed.** `draft-is-announced` and `receipts-die-with-the-reign` change only placement's real classes, and were blamed on the table model and the shard model. And with real tables put back,
unchanged code breaks "members run replicas", which counted as confirming any failure of `placement.anything.short-of-nodes`.

**Cause.** A failure to steer real code along a trace moved the blame to the model, whatever had changed. Any broken promise on real code counted as confirmation.

**Fix.** If the check has passed here, real machines use every class that has changed since, and the model uses none, the finding is `undecided` and the blame stays with the code.
Only the same promise confirms. Another one is `undecided`, with its trace.

Steering may also start a neighbour that the shortened trace left out. A real replica counts in an election only once its client has opened it, which the log model does not need,
so the real log could not follow even its first election, and the model was called too loose.

**Tests.** `StoreDriftTest.aTooStrictModelIsShownWhatRealCodeDoes` failed for that reason. `DriftTest.anotherBrokenPromiseConfirmsNothing` and `aModelIsNotBlamedIfOnlyRealCodeHasChanged`.

**Cost.** Fewer failures are called confirmed. A model that was always too loose is not blamed when new code is the first to show it.

The diagnosis of `too-strict-table-model` now needs three real elections, which steering finds by luck. It was confirmed in 6 of 6 runs on four cores, but in only 2 on the first trace.
Aiming more often at the nodes that send later gave 4 of 6, and was dropped.

## Without an earlier pass

**How it showed.** Where the check had never passed, a failure to steer still blamed the model. And unchanged code still broke "members run replicas" once real tables were put back.

**Cause.** The blame moved unless something spoke against it. `RealTable` has replicas only on the nodes of its model, while the model grants a change to any members.

**Fix.** A failure to steer is only a suspicion. The finding is still `too loose` and names the model and its step, but the blame moves only if the check has passed here, the model uses every class that has changed
since, and no real machine uses any. Otherwise the text and the JSON say that it is not known whose fault it is. Another broken promise no longer moves the blame either.
Asked for members on other nodes, `RealTable` makes a real change to the nodes that it has, and answers as the model would. Spares would not do, since no client runs on them.

**Tests.** `DriftTest.suspected`, which two tests use, and `CounterpartsTest.realTablesHoldWhenTheDirectoryIsMovedToNodesThatItsModelLacks`. In the case that was kept under `known-issues`,
`draft-is-announced` was found `too loose` and blamed on placement, and the real tables held.

**Changed tests.** Two tests of `DriftTest` expected the model to be blamed at once. They now expect the code and the doubt first, and the model once it is what has changed.
`StoreDriftTest.aTooLooseModelIsBlamedInThePlaceOfItsClient` first lets the unchanged check pass, and asserts what it did before.

**Cost.** In a fresh checkout a model that really is too loose is named but not blamed.

**Review.** An independent review reran the script, which passes, and read the rules for moving the blame and the changed tests. It found no fault in them, and wrote no new attack.
But `aTooStrictModelIsShownWhatRealCodeDoes` failed in 3 of 9 runs on four busy cores. In the one failure that was looked into, steering gave up after 6,183 attempts, the real log had not followed the step "apply at 0",
and four other failing runs fared no better. That is [B150](bug-150-confirmed-by-the-clock.md). The test's words also matched "not confirmed on real code", so it failed only later, on a missing trace. It now demands that the text starts with them.
