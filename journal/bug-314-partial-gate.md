# B314: The gate passes though checks missed their goals

**Found by** an independent review. **Fixed in part.**

**How it showed.** An edit that made a goal unreachable left a partial sample, and the gate exited with 0. Under `--time`, the second JVM also replayed a hang or a lack of progress only up to the state that shows it, so one that happened only in the first JVM was reported.

**Cause.** Within its time the gate cannot tell an unreachable goal from a rare one. Clean code leaves about 27 of 279 checks partial.

**Options.**

| Option | Why, or why not |
|---|---|
| A partial check that reached the edit makes the gate `inconclusive` | Harmless edits would get that too: one left 47 checks partial ([aiming.md](aiming.md)) |
| Such checks go on until they reach their goals | The gate would outlast its `--time` by many minutes |
| Compare with the number of runs that each goal took before the edit | One lucky run would cause later alarms |
| **Keep a run to each goal, and follow it on the edited code** | Chosen. Luck then helps, and a rare goal costs one run |

**Fix.** `GoalTraces` keeps those runs. At half time the gate follows the runs of the goals that it still misses, as loosely as `replay --update` does, and within today's budgets of faults, steps and constraints.
If one fails, its check gets up to twelve even shares of the time, and is `inconclusive` unless it finds another. The runs that a seed draws are unchanged. Every violation is now replayed whole.

**A failed attempt.** Each stage of a staged search was first held to its own budget. Then 36 of 719 runs failed on the very code that had made them, probably because a later stage copies a message of an earlier one in hindsight. With pooled budgets 2 of 715 do. Such a run is not kept.

**Results,** on three cores with `--all --time 160s`:

| Code | Kept runs that were needed, and held | Verdict |
|---|---|---|
| Clean, from nothing | | pass |
| Clean, another seed | 51 of 51 | pass |
| `decision-goes-out-backwards` and `every-append-is-answered-at-once`, which are harmless | 211 of 213; the other two goals were found again | pass |
| `decision-goes-out-twice`, which is harmless, and a rare mark taken out | 220 of 222 | `inconclusive`, in just the two checks that had reached that mark |

**Cost.** Writing and following the runs takes 15 to 24 s of the gate's 430 s of CPU, and they take 43 MB. An edit that breaks the runs of many rare goals is `inconclusive` until a longer check has found new ones.
A hang that begins in the last 10 s or so is `inconclusive`, since its replay cannot end in time.

**Still open.** A goal that no `check` in the folder has reached has no run, so a gate in a fresh checkout can still pass such an edit. To refuse that would refuse clean code too, and runs that were committed would go stale with each edit.
`testing/known-issues/scripts/checker/fresh-gate-passes-an-unreachable-goal.py` shows it. These were weighed, and not built:

| Option | What is against it |
|---|---|
| Let only code that equals the last commit stay partial | A fresh checkout, as in CI, has the edit committed already |
| Commit the hashes of code that has reached all its goals | Each harmless edit changes them, and would be `inconclusive` |
| Search on for goals that have no run, once in each folder | Sound, but that gate would outlast its `--time` by minutes |
| Commit the runs, and make any goal without a run `inconclusive` | Sound, and in time. The runs to 150 goals shrank from 1.7 MB on disk to 0.19 MB when compressed. But a change to a protocol needs a whole `check` to renew them, or clean code becomes `inconclusive`. This is the one left to try |

**Test.** `GoalTracesTest`, `GateTest.anEditThatPutsAGoalOutOfReachHasNotPassed`, and in `SecondJvmTest`, `norIsAHangAgainstTheClock` and `norALackOfProgressAgainstTheClock`.
