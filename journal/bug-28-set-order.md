# B28: the JVM's order of a set decided the verdict

**How it showed.** A handler took the first element of a set, in a message whose record does `names = Set.copyOf(names)` or in a static constant. The check was `exhausted`
in 3 of 12 JVMs, and its trace replayed in only some.

**Cause.** The checker tries two orders by putting in stand-ins. A record is rebuilt by its constructor, which replaced the stand-in with a real set. A constant is never copied.

**Fix.** When a record holds a real unordered set or map of two or more elements, it is rebuilt once, and refused if the stand-in is gone. The scan of a machine's bytecode
follows each set or map that lies anywhere in a static object, or that the code makes with `Set.of`, `Map.copyOf`, `toUnmodifiableSet` or their kin, through variables, fields, arguments, results and lambdas.
It refuses the machine if one is given to anything but a lookup, a sorted collection or the context. The scan also reads the methods that a call can reach in any class that the machine's code constructs.

**Tests.** `MisbehavingHandlerTest.aRecordThatHidesTheOrderOfItsSetIsRefused` and `aConstantSetMayBeAskedButNotIterated`. `SetOrderTest` has fourteen machines that are refused, and five that must not be.

**Cost.** Both refusals also meet code whose order does not matter. That includes a machine that makes a set for a field in one step and iterates over that field in another. None of the store's machines is refused.
The scan initializes the classes whose constants it reads.

**What failed.** The first scan followed a constant only down the operand stack, and saw neither the sets that a handler makes nor those inside a static record.

**Review.** An independent review of the first fix reran the script, which passes. The scan also refused plain lookups: [B92](bug-92-lookups-were-refused.md).

A second review found two false passes in the stand-ins, and fixed both. All ten cases of `HashOrderTest` were `exhausted` before.

- A stand-in iterated in the order in which it was filled, and only the copy's own filling was reversed. What a handler added came last in both orders. So a handler could fill an empty field and iterate it,
  and be checked in the order of its additions, which a real `HashSet` does not keep, whatever the keys. The second stand-in now iterates backwards.
- Since [B90's fix](bug-90-comparator-reads-a-later-field.md), a hash set or map whose keys hold sets was filled in the same order both times.

## A wider scan

**Fix.** The scan for order now also reads the static initializer of each class whose constants the code reads, and the code of monitors, predicates and factories.
It also follows a `HashSet` or `HashMap` that the code makes, with `new` or a collector, until it is stored, and refuses code that iterates it. A variable that is declared with strings or boxed integers as keys is exempt, since those hash alike in every JVM.

**Tests.** `SetOrderTest` has four more machines that are refused, a monitor, a predicate and a factory. All seven passed their checks before. Two more machines must not be refused.

**Cost.** Code that iterates a hash set of its own making is refused even if the order does not matter, or its keys are records that hash alike everywhere. A lambda does not tell which method is its body, so one predicate or factory that is refused
takes with it those of its class that have the same interface and capture the same types. The report names the method at fault. Of the 286 classes that the listed checks use, the scan refused only predicates, all for one
harmless sum in `Books`, which now sorts first. Scanning them all takes about 3.7 s where it took 2.4 s.

**What failed.** To scan each lambda by itself took 15 s for those classes, so lambdas that cannot be told apart now share a finding.

## Refusing by default

**Cause.** The scan dropped a hash set once it was stored, and knew only a list of ways to iterate one. It trusted the two orders of a copy for a machine's fields, though both have the same element in the middle, and most steps of a deep search try neither.

**Fix.** A hash set or map is now followed as `Set.of` is, through fields too, and whatever is not known to be blind to its order is refused. Only a declared type clears it. `Declarations` tells whether the keys of a field, variable or result
hash alike in every JVM: strings, numbers, `Bytes`, and the records, sealed interfaces and collections that are made of those alone. The list of ways to iterate is gone. So are the exemptions for what a machine's constructor stores,
for a bare set that is sent, and for `addAll` on a sorted set, whose comparator may have ties. The scan also follows a call to a method that is inherited from an interface.
The scan also reads each suite as one program, before the clock of its first search starts. That covers its own code, what it wraps in `Predicate.not`, and a set that one part makes and another iterates. A finding is a `CompositionError`.

**Tests.** `SetOrderTest` has twelve more machines and a monitor that are refused. All but `ThroughItsValues`, which guards the new exemption, passed their checks before. Two more machines must not be refused.
`SuiteOrderTest` has four suites that are refused, and that passed before, and one that must not be.

**Cost.** More code is refused although its order does not matter: whatever iterates a hash set of enums, or of keys that are declared as `Object` or a type variable, or a `Set.of` in a field, or a hash copy of one. So is a hash set that is put in
a collection whose type does not tell of it. One test had to change ([changed tests](changed-tests.md)). None of the store's machines and monitors is refused.
One finding stops all the checks of a suite. To read a suite takes up to 1.7 s on a busy machine, once in each process that searches, and 1.4 to 3.6 s for all ten that are read. Replays do not pay it.

**What failed.**

- To refuse every comparator refused `ShardModel`, whose `Queries` sorts votes by their text. So a sort by `toString` is trusted.
- To refuse each record that holds such a set and has the compiler's `toString` is sure, and takes five lines. It refused the coordinator's, the participant's and the proof's suites, for `Shards.Recipe`, which holds the opening balances in a `Map.of`.
  The scan cannot tell whether a record is ever printed, since a concatenation takes any object.
- To read the suite of the MicroRaft example refused it, for the sets of enums in `Setup`.
- Other designs were only weighed. A second JVM agrees on a set of two half of the time. To rewrite classes as they load needs an agent in every process that runs a check, and would still try only two orders.

**Review.** An independent test tried 39 small suites, and got four past the scan. Three are now refused, and are in `SetOrderTest`: a `ConcurrentMap` or an `AbstractSet` of enums inside another map, and a record with a final `hashCode` of its own.
A second test added a `KeySetView`, and a set that is held as a `Serializable`, and both are refused now.
The first also found that `check --time` overran by the time that the suites took to read. That now counts, though the searches are always left half of the time.

**Left.** `known-issues/run B28` shows the first of these.

- A record's own `toString` prints a set in the JVM's order. The fix left to try is the refusal above, once `Shards.Recipe` has a `toString` of its own.
- A handler may branch on an enum's `hashCode` itself. Only `System.identityHashCode` is refused.
- A sort in the natural order or by `toString` keeps the JVM's order among unequal elements that tie.
- The scan does not read a check that drives a library, nor code that is reached by reflection. It believes declared types, which an unchecked cast can belie.
- A check that is run without `Options.suite` has its machines, monitors, predicates and factories read one by one. A set that passes from one to another, or comes from the code that built the check, goes unseen.
- `HashMap` orders keys with equal hash codes by identity once more than eight keys share a bucket, unless they are comparable. No type shows that.
