# B90: a copy sorted its queue before the comparator's fields were there

**How it showed.** An independent review of [B13](bug-13-copies-that-behave-differently.md) wrote the lambda that its refusal asks for. The lambda read a field that is declared after the queue.
A wrong machine was `exhausted`, and the right one failed.

**Cause.** A copy's fields are set in order, and each collection was filled at once. The comparator saw `false` or null in the fields that were still to come.

**Fix.** A sorted or linked collection is filled last if it has a comparator, or if its keys are not plain values. A record's constructor may read one, so it is filled before that too.
Once the copy is complete, each that is not as the original was is filled again, in rounds, since one may be ordered by another.
If a comparator or a key can reach a mutable object, freezing also makes a trial copy, and refuses the state unless the copy's picture is the same.
A linked set or map that can no longer find one of its keys is refused, as a sorted one is since [B91](bug-91-keys-that-change-in-place.md).

**Tests.** In `FrozenTest`: `aComparatorMayReadAFieldThatIsDeclaredLater`, `aComparatorInARecordMayReadAFieldThatIsDeclaredLater`, `aComparatorMayReadASortedCollectionThatIsDeclaredLater`,
`aQueueThatARecordCopiesBeforeItsOrderIsKnownIsRefused` and `aLinkedSetWhoseKeyHasChangedInPlaceIsRefused`.

**Cost.** A state with such a comparator or key is copied and frozen once more whenever it is frozen.

**What failed.** The first fix filled each collection once. That was too early for one in a record, and for one whose comparator reads a later sorted collection.

**Review.** An independent review of the first fix found two cases that were right before it, and wrong after it. Both are fixed, each with a test in `FrozenTest` that failed before.

- Only the first key of a linked set was tested for being plain, so sorted sets that followed it were added while still empty, and counted as one. Now every key is tested.
- A record was constructed before a sorted collection that an earlier field holds too. A record that refers to any earlier object now has all earlier collections filled first.

A second review found that the rounds filled a hash set or map whose keys hold sets in the same order for both of the checker's runs, so a handler that depended on that order was `exhausted`.
Those are now filled at once, since their keys are values. `HashOrderTest.itsOrderShowsIfItsElementsAreSets` failed before.
