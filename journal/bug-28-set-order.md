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

**Left.** `known-issues/run B28` shows the first two of these.

- A `HashSet` or `HashMap` of enums that is made, stored in a field or a collection, and iterated from there, all in one step. The scan cannot tell that step from a later one, in which the field is tried in two orders.
  To follow it through fields would refuse most machines that have such a field.
- The scan does not read the suite's own code, which may take a list from a set and hand it to a factory. Nor does it read what a machine, a factory or a predicate is given behind an interface, as with `Predicate.not`.
- The scan knows only the common ways to make and to iterate a hash set. A review got past it with `toCollection(HashSet::new)`, with `addAll` on a linked set that is declared as a `Set`, and with `min` or `sorted` by a comparator that has ties.
- A monitor's own hash sets, and those of a machine that a predicate iterates, are not tried in two orders.
- A record's own `toString` prints a set in the JVM's order.

The fix left to try is to repeat a sample of each check's steps in a second JVM, with another salt and other identity hashes, and to compare the states. It was not tried. It could only make a wrong pass less likely:
two JVMs agree on a set of two half of the time. A sure fix would rewrite the checked classes as they are loaded, so that each set they make is a stand-in.
