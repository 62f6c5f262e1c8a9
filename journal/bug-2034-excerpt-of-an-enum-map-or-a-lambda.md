# B2034: a model with an `EnumMap` or a comparator has no excerpt

**Found by** an independent test. With an `EnumMap` the excerpt did not replay. With a lambda as a comparator, `Conformance.check` threw, and reported no finding at all.

**Cause.** Kryo builds an `EnumMap` without the type of its keys, and cannot write a lambda.

**Fix.** An `EnumMap` is written with that type. If a model cannot be written, its violation is reported all the same, and says why it has no excerpt.

**What is left.** A model that holds a lambda has no excerpt. The second JVM's `LambdaRecipe` could write one, but a recipe names any method to call, and an excerpt is [foreign input](bug-38-crafted-excerpt.md). A cure must accept only the lambdas that the named class really makes.

**Tests.** `ViolationExcerptTest.soDoesOneWithAnEnumMap` and `aViolationIsReportedThoughItsModelCannotBeWritten`.
