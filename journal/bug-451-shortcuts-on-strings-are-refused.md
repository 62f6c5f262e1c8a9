# B451: Comparators and shortcuts on strings were violations

**Found by** an independent test.

**How it showed.** A null-safe comparator that was a lambda, and `(k = e.key) == key || key.equals(k)`, were refused on strings. The manual allows both.

**Cause.** A comparator was known only by its method's name, and an operand only if it had no assignment, constant, index or argument. That showed once `==` on strings was watched (B308).

**Fix.** `HarmlessComparisons` knows the methods of which their class makes a `Comparator`, those operands, and shortcuts before `equalsIgnoreCase` and `compareTo`.

**Cost.** A lambda comparator is trusted, as a named one was.

**Test.** `IdentityTest.aComparatorMayBeALambda` and `theUsualShortcutsAreAllowed`.
