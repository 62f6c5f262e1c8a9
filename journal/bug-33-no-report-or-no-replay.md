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

**Left.** A factory that never returns is not seen. A library that fills the heap still gets no report. *Never reaches* and *a run did not repeat* are still reported as violations, without a trace that replays.

**Review.** An independent review reran the script, and all eight faults are reported and replay. `known-issues/run B33` shows the four that are left.
