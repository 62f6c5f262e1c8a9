# B314: The gate passes though checks missed their goals

**Open.** An independent review found it.

**How it shows.** An edit that makes a goal unreachable leaves a partial sample, and the gate exits with 0.
`testing/known-issues/scripts/checker/gate-passes-an-unreachable-goal.py` shows it. Under `--time`, the second JVM also replays a hang or a lack of progress only up to the state that shows it.

**Cause.** Within its time the gate cannot tell an unreachable goal from a rare one. Clean code left 39 of 279 checks partial in 170 s on four busy cores.

**Options.** None was built.

| Option | Why not yet |
|---|---|
| A partial check that reached the edit makes the gate `inconclusive` | Harmless edits would get that too: one left 47 checks partial ([aiming.md](aiming.md)) |
| Such checks go on until they reach their goals | Right on both counts, but the gate would outlast its `--time` |
| Compare with the runs that each goal took before the edit | It says nothing of goals that earlier gates missed too, and one lucky run would cause later alarms |

`check` without `--time` still shows that every goal is reached.
