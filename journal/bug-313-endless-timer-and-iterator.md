# B313: An endless timer crashed `check`, and an iterator got a false report

**Found by** an independent test.

**How it showed.** A timer of `ChronoUnit.FOREVER` ended `check` with a stack trace. A field with `List.of(…).iterator()` was blamed for a `ClassCastException`.

**Cause.** `Duration.toMillis` overflowed. Each class nested in `ImmutableCollections` that was no list or set was taken for a map.

**Fix.** Delays saturate, for libraries too. Such a class is refused, with the field's name.

**Cost.** None.

**Test.** `EndlessTimerTest` and `IdentityTest.anIteratorIsRefusedByItsField`.
