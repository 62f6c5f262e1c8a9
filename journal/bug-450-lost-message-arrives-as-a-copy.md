# B450: A library's lost message arrived as a copy

**Found by** an independent test.

**How it showed.** Two messages were sent at once under `onlyWhile(inFlight() <= 1)`. One arrived as a copy and then the other, which was reported as a violation.

**Cause.** The fix of B307 leaves open which messages were lost, and counts those still in flight. A copy leaves its message in flight, so it still counted.

**Fix.** A message whose copy has arrived can be among later losses only.

**Cost.** None.

**Test.** `DrivenRegisterTest.aMessageThatArrivedAsACopyWasNotLostBefore`.
