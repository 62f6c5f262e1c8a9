# Checking the checker

Every other claim in the project rests on the checker, and a checker that wrongly passes looks just like one that works.

## How

**A second reading of the semantics.** The enumerator in `checker/…/oracle/naive` was written from `docs/semantics.md` and the
machine API before its author had seen the checker's code. It uses records in hash sets, and has no interning and no reductions. It
follows every trace until it fails or comes to where another has been. For refinement it too tracks the model's possible states, so
the two share that idea, though no code.

**Generated systems** have two or three parts on two nodes, each a table of rules: sends with references in them, named and generated
creation, timers, choices, writes and syncs, stops, spontaneous steps, shared models, hidden interfaces and monitors. They run on all
three networks with all four kinds of crash. Models are derived from the parts (more choices, outputs put off to later steps, hidden
creations) and then one side is mutated, since a model drawn afresh would fail at once.

Each system is judged exhaustively, without reductions, on three threads and by sampling, and every trace is replayed.

| Question | Seeds | Too big to enumerate | Hold | Fail | Failures that 100 runs of 40 steps missed |
|---|---|---|---|---|---|
| Safety | 2,000 | 216 | 917 | 867 | 17 |
| Refinement | 1,500 | 331 | 848 | 321 | 2 |
| Progress | 1,000 | 350, and 2 stuck only beyond the bounds | 264 | 384 | 72 |
| The same set of machine states is reached | 2,100 | 563 | 1,537 | | |

Of 1,500 plans, 462 had a planted flaw, and all of those and no others were refused. Of the rest, 120 had a whole too big to
enumerate, 89 were inconclusive in the megabyte that a check gets, 392 passed (224 of them circular) and 437 failed. The whole
was safe in all 392, and unsafe in 380 of the 437.

Sampling was weakest on progress, because it asked only at the end of a run, when a later crash or `may` step can have freed a
state that was stuck. Faults now stop at a random step in a third of the runs, and it misses 17 of the 384 instead of 72.

## What was wrong

The generated systems found the first. The others came from reading the code for ways to cheat it. Each has a test in
`PastMistakesTest` that failed before its fix.

| Kind | Mistake | Now |
|---|---|---|
| False pass and false alarm | A machine that had stopped with a blank disk looked like an empty address, so the exhaustive search and the model never started it again after a crash. Deep search did | Restarted |
| False pass | The reduction that moves a crash to after its handler lost it altogether if the whole handler exceeded `queued` | Cut in that case |
| False pass | An invariant that counts messages never saw one lost | That pass is redone without reductions |
| False pass | `crashes()` was 0 in `finishes`, and with no bound on crashes | An error |
| False pass | Two `new Object()` markers were one state | Refused |
| False pass | So were two records that their own `equals` called equal | Refused |
| False pass | A message on a hidden interface to a sibling vanished once the sibling's model, which lacks that interface, stood in | A violation |
| Plan accepted | `atAnySize` skipped the rule that the whole's monitors are checked somewhere | Matched by name |
| Plan accepted | A monitor on a model never saw crashes of nodes that only the real piece uses | Refused |
| False alarm | A model could not explain the crash of such a node | It ignores it |
| False alarm | `context.self(face)` ignored `rename` | Renamed |
| Wrong trace | Shortening and replay ignored `damageOnlyWhen`, so a trace could show a run that the assumption forbids, and recur after the fix | Obeyed |
| Wrong trace | Replay took the first of two inputs that print alike, such as `RETRY` from two enums | Numbered |
| Overclaim | "crashes <= 3, no bound cut anything off", when the faults allowed no crash | Says so |

What was left as it is, is in [soundness.md](../docs/soundness.md) as a limit.

The enumerator and its tests were wrong too. They ignored a model that breaks an assertion in a hidden step, stopped delivering to
a shared model on a node that is gone for good, and forgot that a random run sees the state just past a bound before it gives up.

## Planted bugs

Each was put into a copy of the checker, alone.

| Planted | Generated systems that caught it | Caught by a hand-written trap too |
|---|---|---|
| No crash inside a handler | 25 of 1,500 (states) | yes |
| Local messages survive a crash | 161 of 1,500 (states) | yes |
| Observed steps count as commuting | 9 of 2,000 (safety) | yes |
| A step commutes with its own receiver | 64 of 1,500 (states) | yes |
| Unsynced writes always survive | 20 of 600 (disks) | yes |
| An older disk is always the first one | 19 of 600 (disks) | no |
| No loss when progress is checked | 10 of 1,000 (progress) | yes |
| Progress may rely on `may` steps | 37 of 1,000 (progress) | no |
| No hidden model steps inside a real step | 3 of 1,500 (refinement) | no |
| The local sender is not visible | 2 of 1,500 (refinement) | yes |
| Refinement accepts everything | 9 of 1,500 (plans) | yes |
| Plans ignore starting states | 155 of 1,500 (plans) | no |
| Two generated names pair with one | **none** | only by a test added for it |

Planting improved the tests. The two disk bugs were caught by only 2 and 8 of 1,500 general systems, so there is now a family that
mostly writes and crashes. With random monitors, only 1 plan noticed that refinement accepted everything, so monitors now aim at
what a model leaves out.

Comparing verdicts is a blunt tool, since most failing systems fail in many ways. The stopped machine showed in 1 of 2,000 safety checks.
Comparing the sets of states that are reached is much sharper, and cheaper.

## Not covered

The generator makes no siblings, renamings, staged searches, clocks, incarnations, scans or range deletes, and no plans on a lossy
network or at any size. Its machines are simple objects, so it says little about copying. About a fifth of its systems are too big
for the enumerator, and those are the ones with the most going on.
