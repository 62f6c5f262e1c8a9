# B2194: a handler's `catch` swallows a failed assertion

**Found by** an independent test. A till parsed an order and asserted its stock in one `try`, with `catch (RuntimeException e)`. Its only run broke the assertion, and the check was `exhausted`.

**Cause.** The checker learned of a broken promise only from the exception that left the handler.

**The same mistake elsewhere.** Monitors, predicates, a driven library that catches what its callbacks throw, and a model in conformance.

**Fix.** A `BrokenPromise` notes itself on its thread as it is made. `BrokenPromise.despiteCatching` runs code, and throws the first one if the code returns all the same. `UserCallback`, a library's `Execution` and both validators go through it.
One that a static initializer keeps for later does not count. A node never calls that method, so it behaves as before.

| Option | Judgement |
|---|---|
| Make it an `Error` | `catch (Throwable e)` and futures still swallow it, and it would change what nodes do |
| A hook of the agent | Conformance runs without the agent, on the caller's threads |
| Note it in `Require` | It misses `throw new BrokenPromise(…)`, which the store uses too |

**Cost.** One read of a thread-local variable for each call of a user's code. Code that uses `Require` to validate, and catches it, is now a violation.

**Tests.** `CaughtObjectionTest.aFailedAssertion` and `oneThatFailsInAMonitorOrAPredicate`, `StatelessCheckerTest.aFailedAssertionCountsThoughTheLibraryCatchesIt`, and `ModelStepsTest.aPromiseThatItCatchesIsBrokenAllTheSame`.
