# B2272: a constant that holds an array is copied, and no longer equals itself

**Found by** an independent test. A machine kept the static `new Tariff(new int[] {1})`, a record, and later asserted that its tariff was another. The only run breaks that assertion, and the check passed. So it did with a lambda that captures an array, and with a class whose `equals` is `this == other`.

**Cause.** `SnapshotWriter.addObject` refuses a static object that has to be copied only if its class has no `equals` of its own. Records and lambdas are never refused. But a record compares its arrays by identity, as a lambda does itself.

**Fix.** A search also notes static records and immutable collections as constants. When a constant has to be copied, it is copied once by itself, and is refused unless the copy equals it.

**Cost.** A machine that holds such a constant is refused even if it never compares it.

**Open.** A constant that can change, and whose copy does equal it, is still copied. Code that compares it with `==` sees a difference that a node would not. To refuse these too would refuse every static wrapper of an array. A bare static array or mutable collection is copied likewise.

**Tests.** `ConstantsTest.soIsAnyOtherThatItsCopyWouldNotEqual`. `checker/copied-constant-equals-nothing.py same` shows what is open, and is expected to fail.
