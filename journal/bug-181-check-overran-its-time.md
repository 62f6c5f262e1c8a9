# B181: `check --time` overran by many seconds

**How it showed.** An independent test of the checker saw `check --all --time 2s` take about 9 s. On three cores it took 7 s, and 15 s with a busy loop on each. No check had made a run by then.

**Cause.** Four things did not look at the clock.

- The suites were read to the end for [B28](bug-28-set-order.md), which took most of it. The searches were then given half of the time on top.
- After the search, the code of every suite was hashed, even if there was no verdict to remember.
- The plan's verification was awaited for up to 10 s beyond the time.
- The report of what was reached called every factory, even if nothing had run.

**Fix.** A `Program` is read on a thread of its own, and is awaited only until the time is up. A check whose code has not been read by then is `inconclusive`, and says why. The plan is awaited only until then too.
Under `--all` the code is hashed beside the reading, and is awaited only for a verdict that changes what is remembered. If nothing was reached, there is no report of it.

**Test.** `AgendaTest.theTimeEndsEvenWhileASuiteIsBeingRead` holds the reading up, and demands a result meanwhile. `OvertimeTest` has one test for each of the other three, and each failed with its cause put back. They look at what is hashed, which factories are called, and whether the command waits for a plan that is held up.
That the hashing begins beside the reading has no test, since only a clock shows it. On the same cores, and with the start of the JVM, the command now takes:

| `--time` | Idle | With a busy loop on each core |
|---|---|---|
| 2 s | 3.2 s | 5.0 s, where `check --list` takes 3.6 s |
| 10 s | 11.3 s | 11.9 s |

**Cost.** A time that is shorter than twice the reading leaves the searches less than it did, and one that is shorter than the reading leaves them none. A plan that is not verified in time is `inconclusive` without the 10 s of grace.

**What is outside the time.** The start of the JVM, the step that each thread is in, shortening a trace, the rest of a library's reading after a violation, and the report. Listing the checks and looking up remembered verdicts count, but are not cut short, so no time can be shorter than they are.

**Review.** An independent test made `--time 10s` take 28 s. After a violation a library's reading is awaited without limit, and it ran a static initializer that took 25 s and that no run needed.
The reading now runs none of a library's code ([B28](bug-28-set-order.md#initializers-and-more-texts)), and that case takes 6 s. The wait itself stays: to cut it short would drop a violation, or report one whose trace may not replay.

**What failed.** At first each check began as soon as its own suite was read. Those searches slowed the reading of the rest, so all suites are read first, as before.
