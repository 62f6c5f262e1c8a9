# B458: An `IdentityHashMap` told equal values apart unnoticed

**Found by** an independent test.

**How it showed.** A handler counted two equal records in a local identity set. That was violated in a deep search, and `exhausted` in an exhaustive one.

**Cause.** Its `==` is inside the JDK, where the fix of B308 does not watch. Only a map that stayed in a field was refused.

**Fix.** A hook in the map refuses a key that is a value.

**Cost.** Such a key is refused even if no equal one is there.

**Test.** `IdentityTest.anIdentityMapMayNotHoldValues`.
