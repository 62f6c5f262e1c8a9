# B452: `==` before `equals` passed though it told equal values apart

**Found by** an independent test. **Fixed in part.**

**How it showed.** `if (a == b) return; Require.that(!a.equals(b))` was violated in a deep search, and `exhausted` in an exhaustive one.

**Cause.** Any `equals` of the same operands made `==` a shortcut, whatever was done with its result.

**Fix.** The agent follows the code from both outcomes, "same" and "equal", and requires the same calls, fields and constants. It stops at the first branch that it cannot decide, and looks neither at which variables are used nor at what lies between `==` and `equals`, so a difference there is still missed.

**Cost.** Code that reaches one result in two different ways is refused.

**Test.** `IdentityTest.aShortcutMustGoOnAsEqualsDoes`.
