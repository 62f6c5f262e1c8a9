# B2028: a record's constructor runs again after every step

**Found by** an independent test. A constructor's defensive copy split a record that was held twice, and its sort repaired a list that the code had put out of order. Both checks were `exhausted`. A constructor that refused an empty list crashed the checker on correct code.

**Cause.** `SnapshotReader` made each record with its constructor.

**Fix.** It allocates the record and sets its fields, as it did for some lambdas. The record needs no identity of its own: its mutable parts have theirs, and `==` on equal records is refused. So pictures are as they were.
The test of whether a constructor keeps the checker's stand-ins for sets is gone, and so is the early filling of sorted collections for a constructor's sake.

**Not chosen.** To compare each such copy with its original. That copies the state once more in every step, and refuses correct code.

**Cost.** Setting a record's fields needs the agent, so a `SearchingValidator` whose model has such a record now loads it.

**Test.** `RecordConstructorTest`. Two tests that demanded a refusal now demand a faithful copy: `MisbehavingHandlerTest.aRecordThatCopiesItsSetDoesNotHideItsOrder` and `ObjectSnapshotTest.aQueueThatARecordCopiesKeepsItsOrder`.
