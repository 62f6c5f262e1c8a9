# B451: Comparators and shortcuts on strings were violations

**Found by** an independent test.

**How it showed.** A null-safe comparator that was a lambda, and `(k = e.key) == key || key.equals(k)`, were refused on strings. The manual allows both.

**Cause.** A comparator was known only by its method's name, and an operand only if it had no assignment, constant, index or argument. That showed once `==` on strings was watched (B308).

**A failed attempt.** Each method of which its class made a `Comparator` was trusted. That passed a comparator that told equal values apart.

**Fix.** The proof of [B452](bug-452-any-equals-made-a-shortcut.md) covers those operands and comparators, whatever their names.

**Cost.** That of B452.

**Test.** `IdentityTest.aComparatorMayBeALambda` and `theUsualShortcutsAreAllowed`.
