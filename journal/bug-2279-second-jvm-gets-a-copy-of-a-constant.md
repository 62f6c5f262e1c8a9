# B2279: the second JVM gets a copy of a constant

**Found by** an independent test. A right check was run without a suite. Its factory captured `Price.FREE`, and its machine tested `price == Price.FREE`. It was `inconclusive`, since the replay in the second JVM diverged. In a suite it passes.

**Cause.** A check without a suite is copied to the second JVM with all that its lambdas hold, constants too.

**Open.** A cure: send a constant as the path from its static field, as for [B2274](bug-2274-excerpt-copies-constants.md).

**Test.** `checker/checker-mistakes-a-piece.py copied`, which is expected to fail.
