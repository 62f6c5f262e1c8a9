# B28: the JVM's order of a set decided the verdict

**How it showed.** A handler took the first element of a set, in a message whose record does `names = Set.copyOf(names)` or in a static constant. The check was `exhausted`
in 3 of 12 JVMs, and its trace replayed in only some.

**Cause.** The checker tries two orders by putting in stand-ins. A record is rebuilt by its constructor, which replaced the stand-in with a real set. A constant is never copied.

**Fix.** When a record holds a real unordered set or map of two or more elements, it is rebuilt once, and refused if the stand-in is gone. The scan of a machine's bytecode
refuses a read of such a static set or map, unless the value goes straight to a lookup, such as `contains` or `get`, or into a field.

**Tests.** `MisbehavingHandlerTest.aRecordThatHidesTheOrderOfItsSetIsRefused` and `aConstantSetMayBeAskedButNotIterated`.

**Cost.** Both refusals also meet code whose order does not matter. The scan initializes the classes whose constant sets it reads.

**Left.** A set that a handler makes and iterates within one step, or that lies inside a static record, is still not seen.

**Review.** An independent review reran the script, which passes. The scan also refused plain lookups: [B92](bug-92-lookups-were-refused.md).
`known-issues/run B28` shows both of the routes that are left.
