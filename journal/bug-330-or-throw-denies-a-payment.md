# B330: `orThrow` called a payment rejected that was made

**Found by** an independent test, with a shard that had no majority for longer than the client's patience.

**The cause.** `Outcome.orThrow` threw a `PiecewiseException`, which means "no effect", for `Unknown` and `Uncertain` too.

**The fix.** For those it throws an `UnknownOutcomeException`. That is no subclass, or existing handlers would still take it for a rejection.

**Test.** `OutcomeTest`.
