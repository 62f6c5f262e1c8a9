# Comparing static state

## The problem

Hooks saw only `getstatic`, `putstatic` and the fields of enums, in class files of Java 16 or later that had room for them. An independent test passed a shared counter seven other ways: a field updater on an enum's constant (B492), a class with a huge method (B504),
and a `VarHandle`, reflection, a system property, an old class file and an `int` named `lastHash` (B510).

## What is compared

A search takes the values of all static fields of a class, with all that they lead to, and compares them at its end. It does the same for the system properties. The question was which classes.

| Option | Verdict |
|---|---|
| Every loaded class | Not built. Searches share a JVM with each other, with tests and with the reporter, so any cache anywhere would spoil every check |
| A hook at the entry of every method | Not built. It costs on each call, and still misses a class that only holds fields |
| **A class that has a static variable and runs, or that reflection or a handle reaches** | Chosen. The store has no static variables, so it pays nothing. A handle is found when it is looked up, or among the contents of a static field. `FieldHandles` finds the classes in it, through any adapters |

The values are taken for each search, since a test may set a static variable between two. A change that no hook saw is remembered for the JVM, because the next search might only write the same value again. The first version forgot that for properties, and an independent test passed a second search that set the same one.

Old class files now get the hooks for static fields, though not those for `==`. A name like `hash` excuses a field only in the JDK and in `Bytes`. `Check.ignoringStatic` is the way to excuse a cache, and results print it.

## A class that cannot be watched

It gets one hook at each method's entry, and a check that enters it is `inconclusive`, a library's too. If even that does not fit, no check in the JVM passes.

## A wrong guess

A class must be initialized before its values are taken, or its initializer would look like a change. `Lookup.ensureInitialized` refuses a class that is not public, even for the trusted lookup. The first version took that for a broken class, and compared nothing.

## What is left

A change that no hook sees and that is undone before the search ends, the JDK's own settings, files and native code.
