# A pipelined XLEN passed the void before it

**Found by** an independent test. `TXN v RETURNAT hold 0 bal ENTRY lines t`, `XLEN lines` and `GET bal` showed the money back and its line not counted, 50 times of 50.

**Cause.** `ConcurrentCalls` queued a call only on the own key of each op, and the stream of a hold has no op. The model had the same gap.

**Fix.** `Op.otherKeys` lists the further keys of an op, in a switch that the compiler checks. The connection and its model both use it.

**Cost.** Such a read waits for the `TXN`.

**Test.** `PipelineOrderTest.aReadOfAStreamWaitsForTheVoidThatAddsToIt`.
