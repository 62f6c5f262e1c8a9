# B2277: a plan takes an equal object for a constant

**Found by** an independent test. A till tested `price == Price.FREE`. A plan about a till with `new Price(0)` was accepted with a check of one with `FREE`. That check passed, and the whole failed.

**Cause.** `ObjectSnapshot.Part` takes two objects for the same if they are equal. A search lets code compare plain objects with `==`, and keeps their identity.

**Open.** A cure: a constant is the same only as itself. That would refuse sound plans whose code only calls `equals`, which `PlanConstantsTest` wants accepted.

**Test.** `checker/checker-mistakes-a-piece.py equal`, which is expected to fail.
