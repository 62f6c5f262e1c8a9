# Violations and samples are replayed in a second JVM

**The problem.** A trace that replays only in the JVM that found it is worthless, and a pass that rests on one JVM's choices is false. [The agent](nondeterminism-at-run-time.md) sees most causes, but not an initializer that ran before it was loaded,
a static field that a test has set, or a cause that nobody has thought of.

**The decision.** One more JVM replays each violation, and up to three runs of each pass, before they are reported. Alone that is not enough: in a trial, eight JVMs exposed nine of B28's eleven cases.

| Question | Options | Chosen |
|---|---|---|
| How many JVMs | A new one for each replay costs about a second, and the checker's own tests make thousands | One, kept warm. It is thrown away after any difference, since a value that was drawn and kept would not be drawn again. A hang or a full heap gets a JVM of its own |
| How a check gets there | By its suite and name is what `replay` does, and also tests the code that builds it. But `check.run()` has no suite. To run the calling test again would repeat its effects | By name if there is a suite. Otherwise it is copied, by Java's serialization with surrogates for the rest. A lambda is made again from its class's constant pool |
| Kryo for that copy | It is an optional dependency, needs lambdas to be serializable, and cannot rebuild the JDK's views | Not used |
| A check that a suite built, run without it | The copy has lost how it was built | `Check.named` notes the suite whose `checks` is on the stack, and the second JVM builds that suite under the agent |
| When, under `--time` | After the time, the replays of 210 checks would overrun it. At the start, they would slow the search for a shallow bug | From half time on, 40 steps of each check. Violations go first, and what is not done 12 s after the time is inconclusive |

With `--time 60s` the whole plan ended after 67 s on three overloaded cores and 71 s at idle priority, and with `--time 90s` after 102 s. No replay was left undone.
The whole test suite took 15 minutes on 32 cores with both the agent and the second JVM.

## What failed

- The oracle's tests make tens of thousands of checks on many threads, and one JVM replayed them in turn. `SameVerdictsTest` had not ended after 7 minutes, where it had taken 98 s. They now use it for one seed in 25.
- A suite whose initializer blocked held up the JVM for a minute after its own check had ended, and every later check with it. Each request now has the deadline of its check.
- Eight hangs were replayed in turn, each killing the shared JVM.
- A copy of `ArrayList.subList` threw `ConcurrentModificationException`, since serialization resets the list's count of changes.
- The suite that built a check was at first part of what a plan compares, so the plan of the store no longer added up.
- The test of a heap that is too small hung once, for 14 minutes, at a count of states where the table grows. It did not recur in 27 runs. By reading: if the heap filled as `StateSet` grew, the next thread rehashed into a table of three entries.
  That fault was older than the agent, and is fixed.
