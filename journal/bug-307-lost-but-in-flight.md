# B307: A library's lost message stayed in flight

**Found by** an independent test.

**How it showed.** "The nodes agree when nothing is in flight" passed for a library that never resends.

**Cause.** For a library a lost message is one that is never delivered, so the count never fell.

**Fix.** A loss changes nothing but that count. So on a lossy network, invariants and goals that read it are asked about each smaller count too. A step of loss would have multiplied the runs of a search that cannot merge states.

**Cost.** More calls of such predicates.

**Test.** `DrivenRegisterTest.aLostMessageIsNotInFlight`.

**The same in `onlyWhile`.** It still counted lost messages, so `inFlight() <= 1` ended a search after one run, as `exhausted`. Now the fewest messages that make it true are lost. Which they are is left open, and a message may arrive
as long as enough others from that time have not. Merely to go on would have allowed runs that the constraint forbids. The test is `aRunGoesOnIfLossesBringItBackWithinItsConstraints`.
