# The pieces against the whole

Measured at 0545bac on separate 8-core machines, one search at a time, whose speeds differed. Each of 94 bugs had five seeds of
`check --all --time 60s --threads 8`, and five of the control. [Every search](../benchmarks/data/bugs-runs.csv) is on file, with
[each bug's medians](../benchmarks/data/bugs.csv). A find counts only if its trace replayed in a new JVM. CPU is the whole process's, with about 6 s to start.
**None of these bugs is independent.** The checks' authors wrote most, and the search was [tuned](search-odds.md) on a third.

| Target | Floor | Result |
|---|---|---|
| Found in 60 s on 8 cores | 80% | **93%** of 470 searches, median 6.7 s (the goal is 5). 81 bugs with every seed, 91 with some |
| Found in 30 minutes on 32 cores | all | **93 of 94** by some search; not shown for the last |
| Alarms on clean code | 0 | None in 3 runs. A long one found a real livelock, below |
| Alarms on harmless changes | 0 | **6 of 50 runs**, on 2 of 10 changes. The cause of five is gone |
| Reports that fail to replay | 0 | None of over 800. One report never came, below |
| The control's CPU over the plan's, on ten deep bugs | honesty | **1.8**, where the goal is 1,000 |
| A verdict after an edit, with the build, on 8 cores | 60 s | 17 to 60 s; the goal is 10 |

| Searches that found their bug | Bugs | The plan | Median CPU | The control | Median CPU |
|---|---|---|---|---|---|
| In code | 90 | 93% | 45 s | 67% | 90 s |
| … of commit | 26 | 96% | 27 s | 78% | 33 s |
| … where layers or resharding interact | 28 | 95% | 39 s | 59% | 171 s |
| … tagged deep | 24 | 92% | 64 s | 63% | 122 s |
| In models, which the control does not run | 4 | 100% | 25 s | 0 | |
| Only of progress | 11 | 89% | 37 s | 82% | 59 s |
| Of replication, the hardest | 26 | 83% | 79 s | 62% | 234 s |

**The pieces find more, and are no quicker.** By the median seed the plan finds 30 bugs that the control misses, and the control one that the
plan misses. On the 60 that both find, each is sooner for 30. We had expected orders of magnitude. But a step of the whole store costs little more than a step
of one piece, and the plan, not knowing where the bug is, spreads its minute over 154 checks where the control has 8. And 56 of the plan's 437
finds came from its own checks of several real pieces together. At 2d27481 the plan found 92% of 89 of these bugs, with one seed. It now finds 95% of those.

## The control

It has the same schedulers and weights, larger budgets of faults, and every layer's monitors. It now also has the invariants about disks, rows, decisions and hosts,
which are what find several deep bugs early. It still lacks those that read a model or a driver, its Redis clients follow one script, and nothing in it scans, counts or ages.
Some of its misses are for those reasons, and not for want of luck.

The figures above are of the small cluster, 2 shards × 3. With 32 shards it had one seed for each bug, until the time at which the small one had found it, and found 9 of 94.
Only one was clearly below the small one's median, and four more seeds reversed that. With 256 shards, one seed on each of the ten, it found nothing: a step takes half a millisecond or more. Traffic reaches only three shards of either.

## Ten deep bugs

They were [named](../bugs/README.md) in dc33fac, before any run of this control. Where its median was a miss it was allowed 100 times the plan's CPU, with three seeds, and it never needed
that much. The last column is a team's case, since after an edit the other components' verdicts are remembered. Median CPU seconds:

| | The plan | The control | Only the component's checks |
|---|---|---|---|
| `copy-takes-its-last-position` | 77 | 14 | 15 |
| `chunk-out-of-turn` | 131 | 35 | 9 |
| `clearance-for-an-earlier-start` | 56 | 34 | 17 |
| `commit-an-old-term-by-counting` | 78 | 95 | 12 |
| `copies-share-a-name` | 43 | 76 | 16 |
| `longer-log-wins-the-vote` | 262 | 499 | 45 |
| `earlier-copy-is-kept` | 76 | 269 | 58 |
| `vote-of-an-earlier-term` | 23 | 90 | 6 |
| `late-first-parcel-resets-the-child` | 29 | 139 | 16 |
| `freshness-for-any-start` | 49 | 1,270 | 13 |
| The control's over this, median | 1.8 | | 6.2 |

## The misses

Several seeds on 8 cores each stood in for 32 cores, and were stopped at the first find.

| No seed found it in a minute | At length |
|---|---|
| `handover-to-an-empty-disk` | 43 s and 61 s |
| `reply-of-an-earlier-term` | 758 s, as one of three seeds. Four earlier runs of up to 18 minutes had missed it |
| `split-leaves-votes-untold` | **Not found** by two seeds in 9 minutes, a seventh of what the target allows. No schedule shows that it is a bug |

## What went wrong

- **Seeds shared their searches.** A round's seed was the run's, exclusive-or the round's number. We noticed when two seeds gave one trace. It was fixed before this campaign, so earlier figures for several seeds are worth less than they say.
- **That trace was a real livelock.** At a balance too extreme for escrow, two declining debits took turns ahead of an older credit until a timer fired. `store/proof/traces` has it.
- **`placement.prompt` objected to a harmless change**, with all five seeds: a move ended one tick later. To wait for a timer breaks no promise, so the prompt checks have since left the plan for the tests.
  The campaign ran with them. They made 6 first finds, of three bugs, each of which other checks found with other seeds. Afterwards, on a busy machine, that change passed with two seeds, and the two bugs with several such finds were found with three of three.
- **`clearance-waits-for-a-beat` still raises an alarm**, with one seed, and was inconclusive with another. An exhaustive search from a few sampled starts missed two of its goals. Five of the ten harmless changes were written to provoke such things.
- **A report can take minutes**, whatever `--time` says. It runs the trace again under audit, which copies every monitor at each step, and some traces of the whole store have tens of thousands. One search had written a
  short trace within 10 s, and was stopped after ten minutes of writing a long one. It counts as a miss, and its CPU on file is an estimate. This is not fixed.

## A team's wait

`benchmarks/team-wait --threads 8`, once. Each edit also runs the checks of several pieces together again.

| Edited | Nothing | Placement | Table | Connection | Coordinator | Replication | Participant | Everything |
|---|---|---|---|---|---|---|---|---|
| Seconds | 2 | 17 | 21 | 24 | 37 | 58 | 60 | 150; 172 in another run |
| Checks run | 0 | 17 | 16 | 20 | 27 | 39 | 55 | 154 |

The participant has no slack on 8 cores. Running four checks abreast, as one alone leaves cores idle, had taken its checks from 83 s to 71 s, and replication's from 70 s to 61 s.

## Bugs without a schedule

67 patches have a hand-made schedule, and those alone meet the catalogue's quotas. Another 26 patches to code have none, so only a search or an audit says that they break anything.
The figures above count those that the checker can reach.
