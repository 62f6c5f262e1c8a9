# B314: The gate passes though checks missed their goals

**Found by** an independent review.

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
If one fails, its check gets up to twelve even shares of the time, to find another. The runs that a seed draws are unchanged. Every violation is now replayed whole.

**A failed attempt.** Each stage of a staged search was first held to its own budget. Then 36 of 719 runs failed on the very code that had made them, probably because a later stage copies a message of an earlier one in hindsight. With pooled budgets 2 of 715 do. Such a run is not kept. The pooling was itself a bug, [B500](bug-500-stages-pool-budgets.md).

**Results,** on three cores with `--all --time 160s`:

| Code | Kept runs that were needed, and held | Verdict |
|---|---|---|
| Clean, from nothing | | pass |
| Clean, another seed | 51 of 51 | pass |
| `decision-goes-out-backwards` and `every-append-is-answered-at-once`, which are harmless | 211 of 213; the other two goals were found again | pass |
| `decision-goes-out-twice`, which is harmless, and a rare mark taken out | 220 of 222 | `inconclusive`, in just the two checks that had reached that mark |

**Cost.** Writing and following the runs takes 15 to 24 s of the gate's 430 s of CPU, and they take 43 MB.
A hang that begins in the last 10 s or so is `inconclusive`, since its replay cannot end in time.

## In a fresh checkout

That fix failed open. A goal that no `check` in the folder had reached had no run, and stayed partial. So the gate of a fresh checkout, as in CI, still passed such an edit.

| Option | Why, or why not |
|---|---|
| Let only code that equals the last commit stay partial | A fresh checkout has the edit committed already |
| Commit the hashes of code that has reached all its goals | Each harmless edit changes them, and would be `inconclusive` |
| Commit the runs, and make any goal without a run `inconclusive` | Sound, and in time. But clean code fails in a project that has no such file, and after a change to a protocol |
| Search on for goals that have no run | Sound, and clean code passes. But each fresh checkout outlasts its `--time` by minutes |
| **Search on, and let committed runs spare that** | Chosen. No verdict rests on the file, and only the time does |

**Fix.** A partial sample passes only if each goal was reached on this code: by the search, by a kept or committed run that was taken again, or in overtime.
In overtime a `GoalSearch` makes the check's declared runs until it has the missing goals. Those are the runs of `check` without `--time`, so code that passes that reaches its goals here too.
Overtime is granted only if the gate would otherwise pass. It is bounded, since a check may declare more runs than will ever end. `bugs` grants none, so that its figures keep their meaning.

**Results,** on four cores of a busy machine, with the store's clean code:

| Runs at hand | `--time` | Took | Verdict |
|---|---|---|---|
| None, before the fix | 120 s | 124 s | pass, with 54 of 312 checks partial |
| None, while builds shared the cores | 120 s | 133 s | `inconclusive` with no overtime, since a check had finished no run |
| Those which that gate had kept | 240 s | 273 s | pass, after overtime for six checks |
| Only the committed ones | 120 s | 122 s | pass, with 38 partial and no overtime |

A small suite with a goal that no run can reach, and a billion declared runs, is `inconclusive` after 134 s at `--time 12s`. It passed before.

**Cost.** The gate can take up to eleven times its `--time`, unless it is given `--overtime 0s`. In the second half, the extra shares now go to every check with a goal that no run reaches. The committed runs take 5.8 MB for 851 goals.

**Tests.** `GoalTracesTest`, above all `aGoalThatNoRunHasEverReachedIsNoPassEvenAfterOvertime` and `aRareGoalIsFoundInOvertimeAndThenNeedsNone`. In `GateTest`, `anEditThatPutsAGoalOutOfReachHasNotPassed` and `norHasItInAFreshCheckoutWhateverRunsWereCommitted`.
In `SecondJvmTest`, `norIsAHangAgainstTheClock` and `norALackOfProgressAgainstTheClock`.
Four older tests took a goal that no run can reach for their partial sample, and so expected this bug. They now take a rare goal that has a kept run, or expect no pass.
