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

## Texts, ties, hash codes and unread code

**Cause.** The scan knew where a set went, but not the type of anything else, so it had to trust every sort, text and hash code. And it read only what a suite of machines names.

**Fix.** It now keeps the declared type of each value on the stack.

- The compiler's `toString` of a record that holds such a set is refused, if the code prints a value whose type may hold that record. `Shards.Recipe` has a `toString` of its own.
- A natural sort clears a set only if the keys are declared as a type whose order has no ties: strings, boxed numbers, `Bytes`, enums and a few more. A sort by `toString` is no longer trusted. `Queries` keeps its answers in a list, in the order that it used to sort them into.
- Outside a `hashCode` method, `hashCode`, `Objects.hash` and their kin are refused unless the type hashes alike in every JVM.
- Reflection, method handles, service loaders and deserialization are refused in a check of machines.
- A check without its suite is read as one `Program` before it passes or reports a violation: the classes of the machines and monitors that the search made, its predicates and factories, and the sets that those have captured.
- A driven library is read from the class that its driver turns out to have, through that class's loader. There an interface hashes alike if all the implementations that the code constructs do. Without that rule MicroRaft had 13 findings, for its maps by `RaftEndpoint`. `Setup` now holds lists.

**Tests.** `OtherJvmTest` has fifteen. All failed before, but for the one whose machine must not be refused. The old script's checks are refused.

**Cost.** More harmless code is refused: a natural sort of such a set whose keys have a `compareTo` of their own or no declared type, any sort of one by text, a hash code that is cached or worked out in a helper, and a record with such a set wherever the code prints an `Object`.
A check without its suite takes up to about a second longer, once for each set of parts, and `Options.time` does not cover that. A diagnosis does not pay it. Reading the ten suites takes 3.2 s, as it did. No check, example or tutorial of the project is refused.

**What failed.**

- To work out every type at once made the reading take 5.5 s. A type is now worked out only when it is asked for.
- To refuse a record's text wherever the code prints anything refused every check that sends a set in a record, since `Machine.remind` prints what it does not handle.

**Why the JVM is not pinned instead.** This was weighed and not built. `Set.of` takes its order from a salt that the JDK draws at its start, and enums take their hash codes from the JVM. With both fixed, a verdict would repeat, but a pass would still be false.
Of two machines that expect different elements first, one would pass every time, and fail on a node whose JVM drew otherwise. To pin the nodes too would tie every verdict to one build of the JDK, and no library can do it to the JVM of its user's tests.

## Initializers and more texts

**How it showed.** An independent test of the last fix found these.

- A library with a static initializer that fails, as that of an optional native codec does, crashed the whole `check`. The scan initialized each class whose constants the code names. That was new with the last fix.
- Two checks that contradict each other passed together, one of them remembered. An enum that a library got by `valueOf` or `EnumSet.allOf` did not count among the implementations of an interface, since its initializer was not read.
- A library's trace replayed in half of the JVMs. The default `Driver.describe` printed a record's set, and the checker's own classes are not read.
- Verdicts differed between JVMs for a constant that is drawn at random, for the text of a constant without `toString`, for a record in an `AssertionError`, and for `Pattern.namedGroups`.
- `Objects.hash` was refused for what its method had stored in other arrays before.

**Fix.**

- The scan neither initializes a library's classes nor looks at its static fields, which the search may be changing meanwhile. It reads the initializer of every class that the code calls, names or takes a field of, and those of their ancestors.
  For machines it still looks at constants, and an initializer that fails yields none.
- What any of the initializers reaches may not read a clock or draw a random number.
- What is given to `Host.send` counts as printed unless the driver has a `describe`. So does what is given to the default `describe` or to an `AssertionError`. A type of the JDK that is no collection may be any record.
- To print a value that is declared as an array, or as a class with neither `toString` nor `hashCode`, is refused.
- A set or map that the JDK returns from anything but a collection is followed as a `Set.of` is.
- What was stored in arrays is forgotten once each has been given to its call.

**Tests.** `OtherJvmTest` has thirteen more. Twelve failed before. `aConstantThatALibraryInheritsIsFollowed` guards what the look at a library's fields used to find.

**Cost.** An initializer that reads a clock is refused even if nothing depends on the value. A set that unread code puts in a library's static field is no longer seen. That is code which is reached by reflection, or which builds a check without its suite, and both are listed below.
`throw new IllegalStateException("unknown " + message)` is still refused if any record holds a `Set.of` and has no `toString`. To exempt the texts of exceptions would let the `AssertionError` above through again. No check, example or tutorial of the project is refused.

## Refusals that those rules brought

**How it showed.** An independent test of the last fix found that it refused three kinds of harmless code, and left two routes open.

- `"%d slots".formatted(slots.length)` was said to print an identity hash. An array in a variable is never given to a call, so what it held counted among the arguments of each later one.
- `static final LongSupplier SYSTEM = System::nanoTime` counted as a reading of the clock.
- A value was judged by its declared class, though its own class had a `toString`.
- A driver that is a lambda has no class file, so its messages did not count as printed. Half of its replays diverged.
- `RandomGenerator.getDefault()` was not known as a draw.

**Fix.** The rule for identity hashes judges only what was stored since the call's own array was made. A class that is not final counts only if the code constructs it, or a subclass that has no text either.
A lambda that goes straight into a static field counts as called only once an initializer reads a field of that name, or, outside a driven library, once any code does.
A driver that is a lambda is judged by its interface. `RandomGenerator.getDefault` and `of` are draws.

**Tests.** `OtherJvmTest` has six more, and all failed before. The three for harmless code also hold the nearest harmful code, which must still be refused.

**Cost.** These refusals of harmless code remain. The same test found the first two.

- A log line or an exception that would print an object without a `toString`, even if it is never reached, and even in a library that the user cannot edit. The scan cannot tell which branches run.
- The use of any constant of a class whose initializer also makes a `SecureRandom`, even one that is never used.
- A reference to a clock that an initializer wraps or passes on before it is stored, or whose field a machine or suite reads without calling it.

## Code that runs once

**How it showed.** An independent test of the last two fixes found these, and tried each route that was listed as left.

- Which of two opposite checks passed differed between JVMs for a constant from `RandomGeneratorFactory`, `SplittableGenerator.of`, `Calendar`, `Clock.tickMillis`, the id of the process or its time of start. `Objects.toIdentityString` was not refused either.
- So it did for an enum that draws in its constructor, if a machine got it by `valueOf`.
- `"%d".formatted(count(TOKEN))` was said to print an identity hash, if `count` takes any number of arguments.

**Fix.**

- Those calls are draws.
- The code that builds a suite of machines runs once in a JVM, as an initializer does, and is held to the same rule. A monitor may no more draw than a machine may.
- Outside a library, an initializer is also read if the code names the class of its enum, or if a call or anything else sets it off and it touches a static field that the code reads and that can change. So a helper class with an unused `Random` still passes.
- Each array of arguments has its own list of types, and is known to be full by its length. That replaces the one list for a whole method. A constructor reference counts as a construction.
- Outside a library, the methods and constructors that a class lists are followed as a `Set.of` is. Their order does differ between JVMs: of two methods, one came first in 2 of 8.
- In a library, a member that is looked up by reflection is read if the method that looks it up names both it and its class.

**Tests.** `OtherJvmTest` has twenty more. All failed before, but for `butNotOneThatChangesNothingWhichTheCodeReads`, which guards the exemption.

**Cost.** These are refused even if nothing depends on them: a clock that a monitor or a suite's own code reads for a log, a `Calendar` that is set to a fixed time afterwards, and a machine's look through the methods of a class.
No check of the project is refused. Reading the ten suites takes as long as it did, as far as a busy machine can tell, since the search for draws is now skipped if the code has none.

## Objects that other code made

**How it showed.** An independent test of the last fix found these.

- A machine or monitor could read a clock or draw through an object that it had not constructed: one that its factory gave it, a constant, or an enum's constant. So `new Leases(new SystemClock())` passed, and which of two opposite checks passed differed between JVMs.
- So it did for a constant from a `GregorianCalendar` with a zone or from `ProcessHandle.Info`, for an initializer that changes each of an enum's `values()`, and for a field or method handle that a driver looks up by name.
- The last fix refused harmless code. One kind was a suite of machines that also has a driver which reads a clock, if a `Supplier` or a named class makes that driver.
  The other was a helper with an unused `Random`, whose initializer only reads a record, a list or a logger that the machine reads too.

**Cause.** A machine was searched for draws by itself, where the scan knows no object that other code made. Initializers and suites were searched by themselves too, and they never call a handler.

**Fix.**

- One more search starts from all of these together: the initializers, the code that builds the suite, the predicates and factories, and the handlers of the machines and monitors.
  In it a call reaches only a class that is of the type which the call names, and that is not made just for a static field which nothing reads. A machine that draws by itself still fails only its own checks, unless the handler that draws overrides one that has code.
- Those calls are draws and lookups, and `values()` counts as each constant.
- The search for a suite's draws leaves out a lambda that returns a `Driver`, and each method that takes only a `Run` or a `Host`.
- A final field cannot change if it holds a logger, or a record, enum or static `List.of` whose parts cannot change.

**Tests.** `OtherJvmTest` has fifteen more. Eleven failed before. The other four guard what must stay as it was, or the exemptions.

**Cost.** The scan does not know which object a call is given. So a suite is refused if it makes a real clock of an interface that a machine calls, even if every machine gets a false one. That includes an enum with both kinds, and a false clock that extends the real one.
The same test found two more refusals of harmless code, which remain: a reference to a clock in an instance field that the suite replaces, and a method of a monitor that reads a clock though no check calls it.
To exempt the first while no code reads the field would not help, since a clock's field is always read somewhere. No check of the project is refused.

**What failed.** The scan looks for an inherited method in every ancestor, so an interface's `roll` counted as a call of `Object.roll`, which any class with a `roll` could get. A type of the JDK must now have the method.

## What is left

All of this was cured later, when [an agent](nondeterminism-at-run-time.md) and [a second JVM](second-jvm.md) replaced the scan.

`known-issues/run B28` shows each of these, in eleven cases. Each rule that is said to have been tried was built and run.

- **Colliding keys.** Once more than eight keys share a bucket, `HashMap` orders those with equal hash codes by identity, unless they are comparable. Whether keys collide depends on their values, which no scan of types can know.
  The sure rule is to iterate only hash sets of strings, numbers and `Bytes`. It was tried, and refused `OneOutcome`, `ShedClients`, `Clearances` and `Commits`, in which the order does not matter, and it would refuse MicroRaft, which we cannot change.
  To pin identity hashes with `-XX:hashCode=2` was tried too. The same check then passed in each of three JVMs, and that pass is false on any node without the flag.
  A set in a field or message is still tried in two orders, and fresh keys differ between the two runs of a handler. So a false pass is likely only with keys that are constants.
- **Unchecked casts.** The scan believes declared types, and a cast between generic types leaves nothing in the bytecode. It was tried to let no later type clear a set that had once been declared with enums.
  That missed a set which is cast as it is made, and refused a harmless generic method that is given both a set of enums and a set of strings. The compiler warns of each such cast.
- **An identity hash deeper in a text.** A constant array in a record gets past the scan, and so does one that is printed as an `Object`. It was tried to judge the declared parts of records and collections too.
  That caught the first, but refused any exception whose text names a record with a `byte[]`, thrown or not. To refuse each print of an `Object` caught the second, and refused six of the project's ten suites. Pinned identity hashes gave a false pass, as above.
  A fresh object differs between the two runs of a handler.
- **An input that is not known as a draw.** The scan has a list of the JDK's clocks and generators. A constant that is taken from the free memory is not on it, and its verdict split 3 to 5. It was tried to refuse all of `Runtime`, files, the network, properties and the environment.
  That caught it, but refused a constant such as `Boolean.getBoolean("debug")`, and it is still only a list. Whether such an input differs between two JVMs is not in the code. The verdict of a suite that reads one of those is never remembered.
- **An initializer that is set off by name.** A machine may call `Class.forName`, and that class's initializer may store a draw in a field which the machine reads. The name is a value, and the scan does not follow it.
  No rule was tried for this. To refuse the call, as other reflection is, would also refuse each library that only probes for an optional class.
- **A draw that a library keeps.** A library or its suite may read a clock or draw a number outside a static initializer, and keep it for the life of the JVM. The two runs then agree.
  To refuse every draw in a library was tried, and refused MicroRaft, whose builder makes a `Random` that the driver replaces. To count each method that assigns a static field as an initializer was tried too.
  That caught a field that is filled on first use, but missed a static map, and refused a library that only notes when it was last called.
- **Reflection in a driven library.** Its target is a value, which the scan knows only if it is spelled out where it is looked up. Nor does the scan follow a set that is passed or returned by reflection, or know an object that unread code has made.
  To refuse the rest refuses the MicroRaft example, which loads each release by reflection and so calls the one method in which they differ.
- **The order of methods in a driven library.** The rule for machines was tried there, and refused the MicroRaft example, whose driver takes the one method that has a certain name. How many a filter lets through is not in the code.
- **The code that builds a check which has no suite.** If it turns a set into a list, each JVM is given another check, and checks that one faithfully. The checker gets the same objects as if the list had been written out, so no look at them can tell.
  The same goes for a predicate that the JDK has wrapped, as with `Predicate.not`, since the wrapper cannot be opened. It was tried to read the class that runs the check as if it were the suite. That refused all ten test classes that it was given, nine for the reflection in their assertion library.
  To refuse every check without a suite would close this, and would take away `check.run()`. `./piecewise check` and `CheckTests.of` always give the suite.
