# B30: an exhaustive search claimed `patience` and `promptly` without checking them

**How it showed.** Work of 500 steps was `exhausted` as "finishing within 10 steps", and work that needs a timer as "with no timer's help".

**Cause.** The walk from each state took up to 10,000 steps whatever the patience, joined earlier walks without adding their length, and fired timers.

**Fix.** An exhaustive search refuses `promptly`. With a patience it keeps an upper bound on each state's distance from the end of the work, and a state that is further than the patience
is judged as a deep search would judge it. The bounds are in an array by hash, where a collision keeps the larger: a map of all states would take many times the memory.

**Tests.** `ProgressTest.anExhaustiveSearchHoldsWorkToItsPatience` and `anExhaustiveSearchRefusesToPromiseThatNoTimerIsNeeded`.

**Cost.** 16 bytes more for each state while a patience is checked.

**Left.** The first walk still fires timers in any order, as [semantics.md](../docs/semantics.md) says.

**Review.** An independent review reran the script, which passes, and read how the bounds are kept across threads and collisions. It found no fault.
