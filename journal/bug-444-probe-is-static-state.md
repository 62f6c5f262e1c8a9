# B444: Each mutant that survived counted as an alarm

**Found by** reading the code, while fixing the rest of [B311](bug-311-exit-and-static-state.md), whose first fix caused it.

**How it showed.** A check that passed a mutant's probe was `inconclusive`, for a change of static state. `mutants` takes that for an alarm, and so would not have listed the survivors.

**Cause.** The probe set a static flag, so as to print its news once.

**Fix.** Its static initializer prints it.

**Cost.** None: the news is still printed once.

**Test.** `ProbeTest`.
