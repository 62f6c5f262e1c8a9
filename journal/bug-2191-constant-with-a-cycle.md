# B2191: an immutable constant that points back to itself is refused

**Found by** an independent test of [the fix of B2038](bug-2038-constant-is-copied.md), which caused it. A constant held a lambda that used `this`. Correct code that kept it was refused. If a factory had captured it, the verdict depended on whether another check had read the constant.

**Cause.** An object that was met again while its parts were still being written counted as mutable.

**Fix.** When an object is met again and is not yet known to be shared, all that it leads to is examined, once for each snapshot. The search ends at the first part that can change.

**The second fix.** The refusal of a constant that really can change still rested on whether any search of the JVM had read its static field. It struck the picture of a whole check too, whose factory had only captured the object.
Now it applies only within a search. A machine there has either read the object in that search, or shares it with the factory's other machines, which is refused anyway.

**Tests.** `ConstantsTest.aConstantThatPointsBackToItselfStaysItself` and `aFactoryMayCaptureOneWhateverOtherChecksHaveRead`.
