# B494: A check that only read some of the JDK's objects was inconclusive

**Found by** an independent test of [B474](bug-474-static-thread-local.md)'s fix, which caused it.

**How it showed.** A handler cloned a static `BitSet`, or read a `TimeZone`, `DecimalFormatSymbols`, `StringBuffer`, `ListResourceBundle` or logging `Level`. The checker said that static state had changed.

**Cause.** Their first read fills a cache. A `BitSet`'s first clone trims its array.

**Fix.** A `BitSet` is compared by its bits, and a `Level` is immutable. The checker fills the others' caches before it first looks at them, so a real change still shows.

**Not changed.** The test also named a static `ReentrantLock` that a handler takes and releases, and a `ReentrantReadWriteLock`. Those checks stay `inconclusive`.
Runs go on in parallel, so `tryLock` or `isLocked` would tell one run of another, and a search could miss states. To allow a lock that is free at each handler's end would not prevent that, and was not tried.
A `synchronized` block tells nothing, and is allowed.

**Cost.** None. Other classes that fill caches are still refused.

**Test.** `BeyondTheMachineTest.soMayWhatCouldBeChangedButIsOnlyRead`.
