# B199. `recover` on a healthy cluster changes the ids of later children

**State: fixed**, with [generations](generations.md#b199). An independent check of the promises found it.

**How it shows.** `recover` is promised to change nothing on a healthy cluster. But the next child is shard 1210427048 instead of 2. No data is harmed.

**Cause.** It is the cost of [B186's fix](bug-186-splits-made-again-with-other-children.md). A cluster whose logs have all gone back in place looks healthy too, and its parents may remember splits that the topology has lost. The drawn id is what lets them refuse an operator's split until `recover` has made those again.

**Test.** `GenerationTest.aHealthyClusterStaysAsItIs`.
