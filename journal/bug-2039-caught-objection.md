# B2039: a handler's `catch` swallows the checker's own objection

**Found by** an independent test. A check left out the bank. The send to it threw into a handler with `catch (RuntimeException e)`, the rest of the handler never ran, and the check was `exhausted`.

**Cause.** `HandlerRun` threw its objections through the user's code, and kept no note of them.

**Fix.** `UserCallback` keeps the first objection, and the call fails with it whatever the code does next. Handlers now run through that class, and `HandlerRun`'s own copy of the guard is gone.
That covers addresses of no piece, hidden interfaces, leaked references, mutable and null values, endless loops, the misuse of `at`, `stop` and `create`, and two offered steps of one name.
The exception is still thrown, since only that ends a loop. What a node throws too, as for `choose(0)`, may be caught.

**Left as it was.** A library's steps have their own guard in `Execution`, which already notes its objections.

**Test.** `CaughtObjectionTest`.
