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

**Left.** Without an earlier pass, a failure to steer still blames the model. `RealTable` still builds its log model without spares, so a diagnosis of that placement check may report the unrelated promise.
The diagnosis of `too-strict-table-model` now needs three real elections, which steering finds by luck. It was confirmed in 6 of 6 runs on four cores, but in only 2 on the first trace.
Aiming more often at the nodes that send later gave 4 of 6, and was dropped.

**Review.** An independent review reran the script. After a clean pass, both bugs are blamed on placement. Unchanged code still breaks "members run replicas" with real tables,
and `known-issues/run B36` shows that. It also plants a bug with no earlier pass, but in one run of each bug the finding was `undecided`, and no model was blamed.
