# Finding a planted bug in a minute

**The problem.** `check --time 60s --threads 8` ran its checks one after another, exhaustive ones first. On clean code 25 of 90 ended
inconclusive, 17 of them without a single step, and each deep check got about 0.2 s. Every figure here is from a 32-core machine at a
load of 30 to 90, where a step took 15 to 45 µs. **Nothing was timed on a quiet one.**

## Turns

Checks could have been rewritten as resumable slices, or run again and again with doubling budgets. The first touches every search,
and the second repeats every exhaustive pass. Instead each check keeps its own threads and code, and they share as many *turns* as there
are cores. The next turn goes to whoever has had least. An exhaustive search weighs 0.3, and makes 128 random runs first, so that it has
seen something deep if the clock ends it. In 60 s each of about 75 deep checks now gets 4 to 5 s, and 12 of 57 exhaustive ones finish.

A profile also showed 7 to 10 s before the first step: verifying the plan traced each model along every chain of checks.
And the compilers competed with the search. With less inlining, one check made 365,000 steps in 15 s for 15 s of CPU, against 284,000 for 22 s.

**A pass means less than it did.** At first a check that had not reached every goal stayed inconclusive. Three to seven did in each run
on clean code, different ones each time. Now it is a sample that names what it missed, unless it reached nothing. Without `--time` a
missing goal is still a violation.

## Schedules

Seconds were useless on that machine, so these are counts: how often a bug was found in 900,000 steps of the one check that suits it,
starting afresh after each find and after 300,000 steps. Replayed steps count, and a copy of a world counts as ten. The summary is the
geometric mean of finds + ½ over some hard bugs of replication, table and coordinator. **One find more or less is noise.**

| 16 bugs | Mean | Never found |
|---|---|---|
| The old search | 0.76 | 13 |
| Spells (partitions, pauses, slow disks), echoes, restarts by deeds | 1.32 | 10 |
| The same without restarts | 1.55 | 8 |
| The same with restarts by roles only; by order only | 1.27; 1.47 | 10; 10 |
| Calmer spells and tiring timers, no restarts (one patch failed to apply, and counts as a miss) | 1.41 | 7 |
| The same with two to four times the requests, timers and duplicates | 2.07 | 6 |
| The same with restarts by all four aspects | 2.62 | 5 |

| 15 bugs, on the final code | Mean | Never found |
|---|---|---|
| As it is | 2.87 | 3 |
| Three quarters of the steps go to restarts | 3.01 | 1 |
| No restarts | 3.34 | 2 |
| No echoes | 1.87 | 7 |

- **Budgets mattered most.** Five proposals were all spent before the first fault. Spells now switch kinds of request on and off, and
  the budgets are larger.
- **Echoes helped clearly.** A late copy used to need three guesses: to duplicate, to hold back, and to release at the right moment. Now
  the search picks any delivered message when it likes, and rewrites the run so that a copy had been in flight all along.
- **Restarts from rare states did not show a gain** at this budget, which was the big wrong guess: they won once and lost twice, and
  watching for novelty costs about an eighth of each step. They stay because they open a 16-digit lock that no other strategy does, and
  a long search may need that. This was not measured.
- **Calmer spells gained nothing by themselves**, though a printed run had shown timers cutting every election short. They made one
  goal of the coordinator rarer, so a search now goes on for up to eight more rounds while a goal is missing.

## Scenarios

Written workloads hold only what their authors thought of, so the drivers of participant and coordinator can now make up requests from
all 15 operations, with the model as the judge. They found nothing in clean code, and were first to find two planted bugs of the
coordinator. All deep checks of replication are now held to its invariants. No scenario or invariant was added for any one bug.

## The control

`--whole` has the same schedulers, the monitors of every layer, the invariants of Raft, of saved positions and of waiting, and made-up
commands. It lacks the invariants that need a model or a driver to compare with. Its large cluster has 32 shards on 6 nodes, not 256: a
step there already takes about 370 µs, and the clients' keys touch only three shards. It is no straw man: in two short trials the large cluster alone
found `vote-of-an-earlier-term` and `decline-answered-before-it-is-recorded`, within 30 s on two or three threads. Their reports took so long that
both trials were stopped before the replay, so there is no ratio yet.

## What it finds

[The campaign](campaign.md) has since replaced these figures, and the control has grown.

One seed each, 60 s, and every find replayed in a new process. The machine gave these processes about two thirds of the cores that they asked for.

| Bugs | Search | Found | Median |
|---|---|---|---|
| Every third bug that was planted for resharding, placement and the audit. The search was not tuned on them, but their authors' checks were | The whole plan, 8 threads | 13 of 13 | 22 s; 129 s of CPU |
| The 34 of replication, table and coordinator, which it was tuned on | That component's checks, 2 threads, before the last changes | 26 of 34 | not taken |

Neither row is the independent measure that the target asks for, the second is below its floor of 80%, and the goal of 5 s is far off:
several seconds go to starting, and a check gets a hundredth of the rest. The eight misses were `learner-confirms-a-reign`,
`majority-of-the-union`, `suspect-acknowledges` and `new-suspect-gets-no-entry`, which were found in other runs, and four that no run found:
`vote-for-an-earlier-start`, `reply-of-an-earlier-term`, `suspect-cleared-before-its-entry-commits` and `two-lost-logs-elect`. No schedule
by hand has yet shown that the first three of those break a promise.

On clean code all 137 checks held in 200 s on 6 threads, with the lengthy ones, and 25 were exhausted. Thirty minutes on 32 cores, and the control
at 100 times the CPU, have not been run.

**Reports take time.** Against the clock a trace is shortened for 1.5 s, which leaves long ones long. It is then run three times under audit,
whatever the clock says: for a violation in the large control the whole search took two and a half minutes, where 30 s were allowed.

**Later, on a quiet machine** (677aac6), `check --all --time 60s --threads 8` on eight cores passed 132 of 132 checks with each of three seeds.
