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

**Left.** `known-issues/run B28` shows the first two of these.

- A `HashSet` or `HashMap` that a handler fills and iterates in one step has the same order in every JVM, unless its keys hash by identity, as enums do. Bytecode does not tell the keys' type.
- The scan does not read static initializers, factories, predicates, monitors, or an object behind an interface that the machine was given.
- A record's own `toString` prints a set in the JVM's order.

The fix left to try is to repeat a sample of each check's steps in a second JVM, with another salt and other identity hashes, and to compare the states.

**Review.** An independent review of the first fix reran the script, which passes. The scan also refused plain lookups: [B92](bug-92-lookups-were-refused.md).
