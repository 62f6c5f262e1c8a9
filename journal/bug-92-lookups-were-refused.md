# B92: a lookup in a constant set was refused if its key was computed

**How it showed.** After the fix of [B28](bug-28-set-order.md), a machine that asks `NAMES.contains(name + "e")` was said to see the order of `NAMES`.

**Cause.** The scan follows the set down the operand stack, and gave up at arithmetic, concatenation, `new` and arrays.

**Fix.** It follows those too.

**Test.** `MisbehavingHandlerTest.aConstantSetMayBeAskedButNotIterated`.

**Cost.** None.

**Review.** An independent review tried six ways to let the order out through what the scan now follows: a constructor, a concatenation, a method reference, a capturing lambda, `toArray`, and an
argument beneath a computed one. Each was still refused.
