# Bug 38: `replay` constructed any class that a file named

**How it showed.** A file of 29 bytes, named like a trace, ran the constructor of a test class on the class path.

**Cause.** `replay` knows an excerpt by its first bytes, and read it with Kryo, which loaded and constructed whatever the file named.

**Fix.** `Pickling` looks at each name before the class is loaded. It allows a list of the JDK's values and collections, the machine API, the few classes of the
checker that an excerpt holds, and the packages that the caller names. `replay` names those of the store's models, guides, messages and rows, and those of the listed suites.
Anything else ends with exit code 2. A file can still make `replay` use much time or memory.

**Test.** `CraftedExcerptTest`, for a class, a record, and a class within a list and an array. All four are constructed with the check taken out.
`ConformTest` and `UnfinishedRecordingTest` still replay excerpts of all three models.

**Cost.** The excerpt of another system replays only if its classes are in or below the package of a listed suite, or through `Excerpt.replay` with its packages.

**Review.** An independent review read the filter, and each other place that loads a class by name, and found no way round. A trace can still name any `Suite` on the class path, which is then constructed.
