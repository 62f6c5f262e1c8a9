# B501: The gate passes a staged check whose last stage never ran

**Found by** an independent test of [B314](bug-314-partial-gate.md)'s fix.

**How it showed.** A stage's start was rare, and the first step from it broke an invariant. `check` failed. The gate passed, in a fresh folder and again with the kept run.

**Cause.** The runs that only looked for a start made the check a partial sample. A kept run and overtime both stopped at the start.

| Option | Why, or why not |
|---|---|
| Such a check is `inconclusive` | The store's clean gate had up to 29 of them |
| Overtime goes on until the last stage has run | Each gate would look for all the declared starts again, after its time |
| **Run the last stage from the end of the run that reached its start** | Chosen |

**Fix.** The start of the last stage counts as reached only once a run from it has finished. If the search has made none by half time, `GoalTraces` makes four from a start that the search, a kept run or overtime has reached.
If none of them ends in time, the check goes to overtime, as for any other goal.

**Cost.** Four runs for each such check. The store's clean gate, in a fresh folder on four cores with `--time 120s`, passed twice in 123 s, with no overtime. Four runs are a thin sample, and the check is still reported as partial.

**Tests.** In `GoalTracesTest`: `theLastStageRunsFromTheEndOfAKeptRun` and `andFromAStartThatWasFoundInOvertime`.
