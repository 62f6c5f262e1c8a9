# B500: A kept run vouches for a goal that a staged search can no longer reach

**Found by** an independent test of [B314](bug-314-partial-gate.md)'s fix.

**How it showed.** An edit ended a check's first stage sooner, so that its last stage had too few timers for a goal. `check` said that it never reaches the goal, but the gate passed on a stale committed run.
So it did on a kept run, after an edit that lowered the last stage's timers or steps.

**Cause.** `GoalRun` pooled the budgets and steps of all stages, so the last could spend what the first had left. It did so because of copies: a deep search decides in hindsight that an earlier delivery left a copy in flight.
The recorded run then has that copy in the earlier stage, though the later one paid for it.

**Fix.** Each stage keeps to its own budgets and steps. It may exceed only its duplicates, and only by copies that are still in flight when it ends. The next stage pays for those, and no goal counts until they are paid for.
A stage's goal is tested without those copies, as the search saw it.

**A failed attempt.** Without that last part, 8 of 24 goals in five of the store's checks lost their committed runs. Their first stage ends when nothing is in flight, so a copy hid its end.
The pooling had covered that up, by following the whole run as one stage. Now 850 of the 853 goals keep their committed runs, and the other three had none that held before either.

**Cost.** If a stage has duplicates to spare and its goal counts messages, a copy from hindsight can still hide its end. Such a run is refused, and its goal may need overtime.

**Tests.** In `GoalTracesTest`: `aLastStageCannotSpendTheTimersThatAnEarlierOneLeft`, `norItsSteps` and `aStagePaysOnlyForTheCopiesThatArriveInIt`.
