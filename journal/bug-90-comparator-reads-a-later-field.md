# B90: a copy sorted its queue before the comparator's fields were there

**How it showed.** An independent review of [B13](bug-13-copies-that-behave-differently.md) wrote the lambda that its refusal asks for. The lambda read a field that is declared after the queue.
A wrong machine was `exhausted`, and the right one failed.

**Cause.** A copy's fields are set in order, and each collection was filled at once. The comparator saw `false` or null in the fields that were still to come.

**Fix.** A sorted or linked collection is filled last if it has a comparator, or if its keys are not plain values.

**Test.** `FrozenTest.aComparatorMayReadAFieldThatIsDeclaredLater`.

**Cost.** None was measured.

**Left.** A collection inside a record, or before a record that refers to an earlier object, is filled before the record is constructed, since the constructor may read it. `known-issues/run B90` shows that the wrong machine then still passes.
Nor can a comparator read a later collection that is itself filled last.

**Review.** An independent review found two cases that were right before the fix, and wrong after it. Both are fixed, each with a test in `FrozenTest` that failed before.

- Only the first key of a linked set was tested for being plain, so sorted sets that followed it were added while still empty, and counted as one. Now every key is tested.
- A record was constructed before a sorted collection that an earlier field holds too. A record that refers to any earlier object now has all earlier collections filled first.
