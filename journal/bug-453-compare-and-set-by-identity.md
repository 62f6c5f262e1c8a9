# B453: `compareAndSet` told equal values apart unnoticed

**Found by** an independent test.

**How it showed.** A swap that expected an equal record, but not the same one, failed in a deep search. The exhaustive search was `exhausted`.

**Cause.** A state may hold an `AtomicReference`, whose `==` is inside the JDK, where the fix of B308 does not watch.

**A failed attempt.** Any method that had called `get` was exempt, since the usual loop is right. Such a method could still hide the fault, and so could a subclass or a method reference.

**Fix.** Swaps count as `==` where user code calls them, also through a subclass, a method reference, an array, a field updater or a `VarHandle` (`SwapHooks`).
One is exempt only if the bytecode shows that it expects the result of a `get`, and the run shows that this was of the same `AtomicReference`, with no write since.
It would not do to compare the expected object with the one that was read, since a copy may have made them one. A hook inside the JDK would also have refused `updateAndGet`.

**Cost.** A swap that expects a constant, a parameter or a field is refused if that is a value, as `==` on it is. So is one with a conditional expression among its arguments, and a right loop whose `get` is in another method (part of B366).

**Tests.** In `IdentityTest`, `compareAndSetComparesByIdentityToo`, `butItMayExpectWhatItHasJustRead` and `aSwapMayExpectNothingElse`.
