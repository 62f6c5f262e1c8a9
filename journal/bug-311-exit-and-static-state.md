# B311: An exit from a handler passed, and so did a static table

**Found by** an independent test.

**How it showed.** `System.exit(0)` ended `check` with 0. Replicas that shared a static map by mistake were `exhausted`.

**Cause.** The agent noted the exit and let it happen. Static state showed only if it made a handler differ when run twice.

**Fix.** An exit on a watched thread throws, and is a violation. The agent tells of each static field that a search uses. A pass becomes `inconclusive` if one was written, or its contents differ at the end from when they were first read. It is no violation, since the change outlasts the run and no trace would repeat. The first version judged this before the second JVM, and so hid that JVM's better explanation of a monitor's draw.

**Cost.** Lazy constants and static caches in machines are refused too.

**Test.** `BeyondTheMachineTest`.

**What a second independent test found (B357 to B359, and B363 to B365).** The first fix compared snapshots, and skipped enums. It missed a table in an enum, one beside a lock, and one that was cleared again. It overflowed the stack on a deep constant, ran a record's constructor inside a handler, and refused a cached hash code. `ReachableContents` replaces the snapshots, and the first reads compare too.

**Two holes that were left.** A table that was filled and cleared after its first 200 reads passed. A field that can change is now compared at each handler's first reads.
And an exit on another thread ended `check` with its code. `ExitGuard` stops it on the threads that checked code has made, and on those of fork-join pools. To stop it on all threads would keep a test runner from ending its own JVM.
The tests are `howeverLateThatHappens` and `anExitOnAnotherThreadIsStoppedAndIsNoPass`.

**Large fields.** At first one of over 256 parts was compared only as seldom as it was large, so a note that one step left and the next took out passed. Size no longer matters.
To afford that, `ReachableContents` keeps only the objects that can change, and compares a primitive array as a whole. Each handler that reads a large mutable table still pays for a walk through it. The test is `andHoweverLargeTheTableIs`.
