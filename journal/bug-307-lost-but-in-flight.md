# B307: A library's lost message stayed in flight

**Found by** an independent test.

**How it showed.** "The nodes agree when nothing is in flight" passed for a library that never resends.

**Cause.** For a library a lost message is one that is never delivered, so the count never fell.

**Fix.** A loss changes nothing but that count. So on a lossy network, invariants and goals that read it are asked about each smaller count too. A step of loss would have multiplied the runs of a search that cannot merge states.

**Cost.** More calls of such predicates. `onlyWhile` still counts lost messages, and the result names it if it cut a run off.

**Test.** `DrivenRegisterTest.aLostMessageIsNotInFlight`.
