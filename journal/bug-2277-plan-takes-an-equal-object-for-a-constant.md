# B2277: a plan takes an equal object for a constant

**Found by** an independent test. A till tested `price == Price.FREE`. A plan about a till with `new Price(0)` was accepted with a check of one with `FREE`. That check passed, and the whole failed.

**Cause.** `ObjectSnapshot.Part` takes two objects for the same if they are equal. A search lets code compare plain objects with `==`, and keeps their identity.

**Fix.** A constant is the same only as itself. Records and other values are compared as before, since a search forbids `==` on them.

**Cost.** A sound plan whose code only calls `equals` is refused too, until both pieces are given the constant. `PlanConstantsTest` wanted such a plan accepted, and now wants it refused.

**Test.** `PlanConstantsTest.whatEqualsAConstantIsNotTheSameAndAStaticPieceMakesNone`.
