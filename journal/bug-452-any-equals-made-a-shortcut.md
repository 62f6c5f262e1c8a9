# B452: `==` before `equals` passed though it told equal values apart

**Found by** an independent test.

**How it showed.** `if (a == b) return; Require.that(!a.equals(b))` was violated in a deep search, and `exhausted` in an exhaustive one.

**Cause.** Any `equals` of the same operands made `==` a shortcut, whatever was done with its result.

**A failed attempt.** The agent compared the calls, fields and constants after "same" with those after "equal". That missed a count between `==` and `equals`, different variables, and all that followed an undecided branch.
Methods named `equals`, `compare` or `compareTo` were exempt as a whole, which hid an `equals` that compares its strings with `==`.

**Fix.** `SymbolicRun` replaces those patterns by a proof. It runs both outcomes of the `==` on terms, knowing only that the operands are equal, and stops at the first effect or unknown branch.
Both must stop at the same instruction, or at returns, with equal operand stacks and variables. A call counts as a read only if its class file shows a plain accessor. The one exemption left is `this == other` in `equals`.

The proof takes reads not to throw. So in `a == b ? 0 : a.key().compareTo(b.key())`, the exception for a null key is found only if some run has two such objects.

**Cost.** A shortcut is refused if its other way has a loop, a helper's call or an accessor of a user's interface. Deleting the shortcut cures that.

**Tests.** In `IdentityTest`, `aShortcutMustGoOnAsEqualsDoes` and `aShortcutMaySkipNothingButEquals`.
