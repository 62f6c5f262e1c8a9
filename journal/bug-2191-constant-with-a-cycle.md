# B2191: an immutable constant that points back to itself is refused

**Found by** an independent test of [the fix of B2038](bug-2038-constant-is-copied.md), which caused it. A constant held a lambda that used `this`. Correct code that kept it was refused. If a factory had captured it, the verdict depended on whether another check had read the constant.

**Cause.** An object that was met again while its parts were still being written counted as mutable.

**Fix.** When an object is met again and is not yet known to be shared, all that it leads to is examined, once for each snapshot. The search ends at the first part that can change.

**What is left.** The refusal of a constant that really can change still rests on whether any search of the JVM has read its static field. So if only a factory has captured one, its check can pass alone and be `inconclusive` or refused after another.

**Test.** `ConstantsTest.aConstantThatPointsBackToItselfStaysItself`.
