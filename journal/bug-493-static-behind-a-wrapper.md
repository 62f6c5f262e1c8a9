# B493: A static counter passed behind one of the JDK's wrappers

**Found by** an independent test.

**How it showed.** Machines shared an object with a counter, and the check was `exhausted`. The object was behind `Collections.synchronizedMap` or `Clock.offset`, or was a `TreeSet`'s comparator or a proxy's handler.

**Cause.** The JDK's containers were compared by their elements alone, and clocks and proxies not at all.

**Fix.** `WrappedObjects` follows the fields of those, through any number of wrappers, to the user's objects, which are then compared. The wrappers' own fields still are not, since they hold caches.
A `DateTimeFormatterBuilder` had passed for immutable with the rest of `java.time`, and is compared too.

**Cost.** A user's object that fills a cache now makes a check `inconclusive` behind a wrapper, as it did without one.

**Test.** `BeyondTheMachineTest.noWrapperOfTheJdkHidesACounter`. `aConstantTableIsNotComparedAtEachReadInALoop` had counted in just such an object. It now counts in a static field that no handler reads.
