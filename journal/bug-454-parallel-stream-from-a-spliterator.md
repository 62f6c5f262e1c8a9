# B454: A parallel stream from `StreamSupport` was not refused

**Found by** an independent test.

**How it showed.** A machine could use `StreamSupport.stream(spliterator, true)`.

**Cause.** The fix of B441 knew a parallel stream only by the name of the method that made it.

**Fix.** The hook at such a call looks at its last argument.

**Cost.** None.

**Test.** `JvmChoicesTest`, "a stream that is made parallel".
