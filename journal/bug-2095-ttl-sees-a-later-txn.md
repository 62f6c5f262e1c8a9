# A pipelined TTL saw a later TXN

**Found by** an independent test. `TXN ADD k`, `PEXPIRETIME k` and `TXN PERSIST k` gave -1, 50 times of 50.

**Cause.** Any command whose ops write nothing counted as a read, which a `TXN` may pass. The protocol lists the reads, and `TTL` and its like, a bare `GETEX` and an empty `SETRANGE` are not among them.

**Fix.** `Call.Data` says whether it keeps its order. The ops cannot tell, since a bare `GETEX` has those of `GET`. Adding these commands to the list of reads would have weakened the promise.

**Cost.** In a pipeline they wait for the calls before them, and share a request with the data commands behind them, as plain writes do.

**Test.** `PipelineOrderTest.aCommandThatIsNoReadKeepsItsOrderThoughItWritesNothing`.
