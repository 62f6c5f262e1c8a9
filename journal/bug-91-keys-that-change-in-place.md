# B91: a copy repaired a queue whose keys had changed in place

**How it showed.** An independent review of [B13](bug-13-copies-that-behave-differently.md) changed the deadline of a job that was in a `PriorityQueue`. The real queue then gives the wrong job,
but the check was `exhausted`.

**Cause.** A copy is filled element by element, so it is sorted anew.

**Fix.** A `PriorityQueue`, `TreeSet` or `TreeMap` that is out of order is refused.

**Test.** `FrozenTest.aCollectionWhoseKeysHaveChangedInPlaceIsRefused`.

**Cost.** One comparison for each element whenever such a collection is frozen.
