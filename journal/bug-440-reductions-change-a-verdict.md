# B440: Two reductions could change a verdict

**Found by** reading the code. The manual stated both as limits, and an independent review listed them as false passes.

**How it showed.** Three small systems were `exhausted` with reductions, and violated without. A fourth never reached a goal that it can reach.

**Cause.** A search loses a message only when there is an excess, and went back to losing freely only if an invariant counted messages. And it replaces a crash inside a handler by one after it, which an `onlyWhile` or `damageOnlyWhen` may forbid.

**Fix.** A pass is also redone if an assumption counts messages, or if a goal does and one is missed. A handler is cut everywhere if the state after it breaks an assumption. To cut all handlers of such checks would have been simpler, and would have stored many more states.

**Cost.** While a crash is possible, assumptions are also asked after each handler that sends. The store's twelve such checks still pass, in 473 s of CPU where the table of times has 515.

**Test.** `PastMistakesTest`: `aGoalThatCountsMessagesSeesThemLost`, `soDoesAGuardOfDamage`, `aHandlerThatEndsTheSearchCanStillBeCut` and `soCanOneThatEndsTheTimeForDamage`.

**The same in deep search.** It decides in hindsight that a delivery left a copy in flight. After a damage that a guard had allowed by counting messages, that made a run which the guard forbids, and correct code was `inconclusive`.
Such a run now makes no more copies in hindsight (`noCopyIsMadeInHindsightBehindAGuardThatCountedMessages`). No guard of the store counts messages, so its seeds draw the same runs.
