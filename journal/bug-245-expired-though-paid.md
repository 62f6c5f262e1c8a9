# B245: the Java client said `Expired` of a payment that had committed

**Found by** an independent test. A stored transaction was committed again after the retention time. It gave `Expired`, for which the manual advises a new payment.

**The cause.** `-EXPIRED` means that no outcome is on record. That proves no effect only if no copy was sent longer ago than the retention time. The client did not look, and could not: an id had only its deadline, and one with a long lifetime may be forgotten as soon as that passes.

**The fix.** `Transaction.create` puts a UUID of version 7 in the id, which holds the time of its creation. The client learns the retention time as it connects. It says `Expired` only if the id is younger than that, less two minutes, since the clocks of
the creator and of the sender may each be a minute off. Otherwise it says `Uncertain`. Shards measure retention by timers, so their clocks do not matter.

**Rejected.** `Unknown` tells programs to ask again, which they would do for ever. A sixth outcome would break every exhaustive `switch`, and calls for the same action as `Uncertain`. A third component of `Transaction` would break stored ones.
Keeping outcomes for longer only moves the edge.

**What it costs.** An expired id that the application dated itself, or that an older client made, is always `Uncertain`. So is every expired id if the retention time is under three minutes. An id has 74 random bits for each millisecond, where it had 122 in all.

**The same mistake elsewhere.** The payments example took `Uncertain` for "not paid". It now stops.

**Tests.** `JavaClientTest.aPaymentWhoseOutcomeIsForgottenIsNotCalledExpired` and `DatedIdTest`.
