# B13: copies of machines behaved differently from the machines

**How it showed.** Five machines that fail on their first message were `exhausted`, and a correct priority queue was said to throw.

**Cause.** A comparator from `Comparator.comparing` is closed to reflection, so a copy shared it, and it went on reading the first object's fields. All such
comparators compared equal. The stand-ins for `Set.of` and `Map.of` allowed null, and mutators that change nothing. A copied `LinkedHashMap` lost its access order.

**Fix.** The JDK's comparators, other than the stateless ones, and access order are refused, with what to write instead. The stand-ins throw where the originals do.
The copy of a `List.of` that holds sets or mutable objects was too lenient as well, and is now as strict as its original. `Collections.emptySet()` and its kin stay lenient.

**Tests.** Three new ones in `FrozenTest`; one calls every method of `Collection` and `Map` on twelve originals and their copies. That class's fixture and
`ConnectionModel` each held a refused comparator, and now hold the same order as a lambda.

**Cost.** A field may no longer hold `Comparator.comparing(…)`, even one that captures nothing. Each `LinkedHashMap` is cloned when it is frozen.

**Equal lists.** The first fix left `List.of(1)` and `Stream.of(1).toList()` as one state, though only the first throws on `contains(null)`. So a machine was `exhausted` if the lenient
list was met first. States, messages and the events that monitors see are now the same only if their collections are equally strict, at any depth. The copy of a `subList` of a `List.of` is now strict too.
`EqualListsTest` has a test for each of the three, and `FrozenTest` has the `subList` as a thirteenth original. Hash codes are unchanged. Of 27 exhaustive checks of the store and the examples
that were compared, none gained a state. A trace does not yet tell two such messages apart: [B103](bug-103-equal-messages-in-a-trace.md).

**Review.** An independent review reran the script, which passes. It found two other copies that behave differently: [B90](bug-90-comparator-reads-a-later-field.md)
and [B91](bug-91-keys-that-change-in-place.md).

A second review reran the script and read the fix for equal lists. It found that a sticky network dropped the second of two equal messages in a run on plain objects, and fixed that with [B103](bug-103-equal-messages-in-a-trace.md).
