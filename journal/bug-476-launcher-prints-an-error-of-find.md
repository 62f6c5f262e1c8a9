# B476: `check` printed an error of `find` after an edit

**Found by** an independent test.

**How it showed.** After a change to a signature, `./piecewise check` printed `find: …/system-tests/src/main/java: No such file or directory`, and went on rightly.

**Cause.** The launcher compiles the modules that depend on the edited one, and one of those has only tests.

**Fix.** It looks for main sources under each module's `src`.

**Cost.** None.

**Test.** `LauncherTest.aDependentModuleMayHaveOnlyTests`.
