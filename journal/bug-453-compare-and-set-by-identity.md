# B453: `compareAndSet` told equal values apart unnoticed

**Found by** an independent test. **Fixed in part.**

**How it showed.** A swap that expected an equal record, but not the same one, failed in a deep search. The exhaustive search was `exhausted`.

**Cause.** A state may hold an `AtomicReference`, whose `==` is inside the JDK, where the fix of B308 does not watch.

**Fix.** Its swaps count as `==` where user code calls them. A method that has called `get` before is exempt, since the usual loop is right. So such a method can still hide the fault, and so can a subclass or a method reference. A hook inside the JDK would also have refused `updateAndGet`.

**Cost.** A swap that expects a constant string or record is refused, as `==` on it is.

**Test.** `IdentityTest.compareAndSetComparesByIdentityToo` and `butItMayExpectWhatItHasJustRead`.
