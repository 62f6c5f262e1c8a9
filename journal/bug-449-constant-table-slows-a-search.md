# B449: A small constant table made correct code a hang

**Found by** an independent test.

**How it showed.** A handler that read a constant array 1,024 times was searched 700 to 1,000 times more slowly. With four million reads it was reported as a hang.

**Cause.** The fix of B311 listed and compared a small static field at every read.

**Fix.** It is compared at the first four reads in each handler. The first shows any change that another handler has left. A quicker comparison of arrays alone would have left maps and lists as slow.

**Cost.** A change that one handler both makes and undoes after its fourth read is not noticed. It carries nothing to a later step.

**Test.** `BeyondTheMachineTest.aConstantTableIsNotComparedAtEachReadInALoop`.
