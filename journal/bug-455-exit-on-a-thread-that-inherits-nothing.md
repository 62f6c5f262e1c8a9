# B455: An exit on a thread that inherits nothing ended `check` with 0

**Found by** an independent test.

**How it showed.** A library called `halt(0)` on a thread made with `inheritInheritableThreadLocals(false)`. `check` ended with 0 and no verdict.

**Cause.** The fix of B311 knew the threads of checked code by an `InheritableThreadLocal`.

**Fix.** A hook in the constructors of `Thread` marks them instead.

**Cost.** The agent edits one more class of the JDK.

**Test.** `BeyondTheMachineTest.soIsOneOnAThreadThatInheritsNothing`.
