# B504: a class that the agent cannot rewrite is not watched, and its check passes

**Found by** an independent test.

**How it showed.** A class had a method with 3,500 reads of an enum's field, or 1,800 in a loop. A static counter in that class then gave `exhausted`, and so did `System.nanoTime`. Standard error had one line, "The checker cannot watch".

**Cause.** The hooks took the method past 64 KB, or a jump past 32 KB. `UserCodeTransformer` then leaves the whole class as it is, and nothing of that reaches the verdict. [B492](bug-492-state-in-an-enum-constant.md)'s hooks made more classes fail so, but the bug that they fix is far likelier.

**A way to fix it.** Give each method of such a class only a hook at its entry, which makes the running check `inconclusive`. To object whenever any class has failed is simpler, but a library's generated class would then fail checks that never use it.

**Fix.** That way was taken: see [comparing static state](comparing-static-state.md). `HiddenStateTest` has its test.
