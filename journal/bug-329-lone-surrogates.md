# B329: the Java client said `Committed` twice and paid once

**Found by** an independent test, with two ids that each ended in half of a surrogate pair, as a text may that was cut inside an emoji.

**The cause.** Lettuce encodes such a half as `?`, so the two ids became one. Keys and values took the same path.

**The fix.** Every `Request` rejects such text before anything is sent.

**What it costs.** One more pass over each request's text.

**Test.** `JavaClientTest.eachEndingHasItsOwnOutcome`, for an id, a key, a value, a read and a prefix.
