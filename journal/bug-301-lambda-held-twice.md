# B301: A lambda that was held twice was copied as two

**Found by** an independent test.

**How it showed.** A listener in a field and in a list became two listeners in each copy of the machine. A wrong `removeIf(listener::equals)` was `exhausted`, and a right `deque.remove(call)` was violated.

**Cause.** `SnapshotWriter` numbered only mutable objects, but a lambda equals only itself.

**Fix.** Lambdas are numbered too. One that captures only values is not copied at all, so it also stays equal to a constant. One that is reached from what it captures is allocated blank and filled afterwards: to refuse such circles would have broken machines that worked before.

**Cost.** States that differ only in whether two lambdas are one are no longer merged.

**Test.** `IdentityTest`, which also compares the sharing in 2,000 generated graphs with that in their copies. The generated systems of the naive oracle were not extended.

**What a second independent test found (B361).** A constant lambda that captured a `Set.of` was still copied, to give the set a stand-in. It is kept now, since the agent sees that set's order anyway.
