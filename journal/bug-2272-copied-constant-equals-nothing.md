# B2272: a constant that holds an array is copied, and no longer equals itself

**Found by** an independent test. A machine kept the static `new Tariff(new int[] {1})`, a record, and later asserted that its tariff was another. The only run breaks that assertion, and the check passed. So it did with a lambda that captures an array, and with a class whose `equals` is `this == other`.

**Cause.** `SnapshotWriter.addObject` refuses a static object that has to be copied only if its class has no `equals` of its own. Records and lambdas are never refused. But a record compares its arrays by identity, as a lambda does itself.

**Open.** A cure: when a constant that has to be copied is first met, copy it once, and refuse it unless the copy equals it. That would also refuse machines that never compare such a constant, so it needs a full run of the store's checks.

**Test.** `checker/copied-constant-equals-nothing.py`, which is expected to fail.
