# B456: A static table passed if it was a subclass of a map, or a buffer

**Found by** an independent test.

**How it showed.** Replicas that shared a `LinkedHashMap` with its own `removeEldestEntry` were `exhausted`. So were those that shared a `ByteBuffer`, a `LongAdder` or a stream in memory.

**Cause.** `ReachableContents` read only the fields that a user's class declares, and did not look into the JDK's classes that cannot be copied.

**Fix.** It lists what a class inherits from a container, and reads the fields of the JDK's classes that only hold data. It does not read all classes: a `Pattern` or a formatter fills caches, and a thread leads to the whole JVM.

**Cost.** A static counter or scratch buffer of those classes makes a check `inconclusive`.

**Test.** `BeyondTheMachineTest.soAreASubclassOfAMapABufferAndAnAdder`.
