# B2275: `replay` refuses an excerpt that conformance has written

**Found by** an independent test. A model held an `AtomicInteger`, which a check allows, and `replay` exited with 2. So it does for a `Random` and `String.CASE_INSENSITIVE_ORDER`, and for a `UUID`, a `LocalDate`, a `Currency` or a `StringBuilder` in a field of a wider type. With a lambda in a field, the excerpt is written, and then called damaged.

**Cause.** `ModelSerializer` writes any class that it can, and reads only those that `PLAIN` lists.

**Open.** A cure: list the values that a machine may hold, each with a serializer, and write no excerpt that could not be read.

**Test.** `checker/excerpt-with-an-atomic-is-refused.py`, which is expected to fail.
