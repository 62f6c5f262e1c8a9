# B2053: conformance passes a wrong run, since a spilled value loses its sharing

**Found by** an independent test. A real node gave one ticket out twice. Two fields of the model's ticket led to one list.
Once the ticket had been on disk they were two lists, and the verdict turned from FAIL to PASS.

**Cause.** `SpillStore` wrote values with a Kryo that tracks no references.

**Fix.** Values are written with Kryo's `MapReferenceResolver`. That one switch would have caused two new faults, so:

- Keys have a Kryo of their own, without references. Otherwise two equal keys would have different bytes if only one of them held an object twice.
- A record that leads to itself is read back by Kryo with a null in its own place. That is refused, and the result is inconclusive. Before, it overflowed the stack.

**Cost.** A byte and a look-up by identity for each object of a value that goes to disk. It was not timed.

**Test.** `DiskBackedMapTest.whatIsSharedWithinAValueStaysShared`, and the two tests after it for the keys and the record.
