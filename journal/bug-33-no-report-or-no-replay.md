# B33: eight kinds of fault gave no report, or no trace that replays

| How it showed | Fix |
|---|---|
| A handler that throws an `Error`, or an invariant that overflows the stack, ended the command with a stack trace | Any `Error` from a handler, predicate, monitor, factory or `offer` is a violation |
| A monitor, predicate or `offer` that loops never ended | They run under the watchdog, as a `Callback`. A trace is written under it too |
| A handler that fills the heap was `inconclusive`, and not named | It is reported if it fills the heap again by itself. If not, the search filled it, and stays inconclusive |
| A stage's goal that throws was "a run did not repeat" | The goals of stages are tested at the end of a replay |
| Half a surrogate pair could not be written, and U+0085 in a library's message lost its step | One function makes every line of a trace, and escapes or replaces both |
| An identity hash in a promise made its replay "another violation" | It is masked |

**Test.** `OddFaultsTest`.

**Cost.** Each call of a predicate or monitor is shown to the watchdog. One that takes over 10 s is now a hang.

## Four more

| How it showed | Cause | Fix |
|---|---|---|
| A factory that never returns hung `check`, even under `--time` | The watchdog did not see it | The factories of machines and monitors are `Callback`s, and a library's driver is made within its first step. Each is a hang with a trace |
| A library that fills the heap ended the command with no report | Nothing caught the error | `Overflows` notes the run without allocating. It is reported if it fills the heap again by itself, in the same step. If not, the check is inconclusive |
| *Never reaches* was a violation with no trace | No run shows it | It is inconclusive, and names the goals |
| *A run did not repeat* was a violation whose trace need not replay | The code is not deterministic | It is inconclusive, and says how the runs differed |

Neither of the last two is a pass: the exit code is 3, JUnit fails, and remembered passes of the same code are wiped out. Mutants still count both as alarms.
A find that then does not repeat has already called off the other checks of a timed run, so their passes are not remembered.

Verifying a plan calls factories too. `check` waits for it a minute before the searches, or until its time is up, and 10 s after them. Without a verified plan it cannot pass. JUnit waits five minutes.

**What failed.** A reserve of memory for noting the run was used up by the other threads. Then, with four threads on a library that keeps its hoard, 2 runs in 10 never ended and one did not replay.
The likely cause is that the futures and the watchdog of `Crew` needed memory themselves. A `Crew` now learns of its threads' ends without any, and its watchdog outlasts a full heap. After that 10 runs in 10 were reported and replayed.

**Tests.** The last three of `OddFaultsTest`, and `StaleVerdictsTest.soDoesAGoalThatIsNeverReached`. The tests throw the error, and do not really fill a heap.

**Changed tests.** Those that expected one of the two reports as a violation now expect `inconclusive` with the same words: one each in `SearchTest`, `ProgressTest`, `AgendaTest` and `ClaimTrapsTest`, and three in `ReexecutionTest`.
One of those three also replayed the trace of a run that did not repeat, and there is no such trace now.

**Cost.** A missed goal no longer stops the other checks of a timed run, and its exit code is 3 and not 1. A factory that takes over 10 s is a hang. Each step of a library allocates one more small object.

**Review.** An independent review reran the script, which passes, and read `Crew` for races and hangs. It found none, but `together` had come to lose a checked exception that was thrown undeclared in another thread,
as code in other languages may. The search would have gone on without that thread's states. It now catches every `Throwable`, and `CrewTest` failed before.
A missed goal fails `CheckTests.assertPasses`, is not counted as held, and is not remembered.
