# B31: the launcher ignored `assert`, so JUnit's traces did not replay

**How it showed.** An `assert` in a handler failed under Maven's tests. `./piecewise check` called the same check `exhausted`, and `replay` said that nothing went wrong any more.

**Cause.** Maven's tests run with `-ea`, and the launcher did not.

**Fix.** The launcher passes `-ea` to every verb that runs checks, models or traces. Nodes run as before.

**Test.** `LauncherTest`.

**Cost.** The assertions of a library under test now run too.

**Review.** An independent review reran the script, which passes. One more cost: nodes run without `-ea`, so the side effects of an `assert` happen in checks and not in nodes.
