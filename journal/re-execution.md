# Code that we did not write

The checker copies machines to branch a search. A library's state has futures, lambdas and executors in it, and cannot be copied.
[libraries.md](../docs/libraries.md) says what we built instead, and [the example](../examples/microraft/README.md) lists what it found.
All figures are from a machine with a load of 40 to 120 on 32 cores, so trust the counts of runs more than the seconds.

## The design

We considered wrapping each node as a machine whose state is its history of inputs, to reuse the whole search. Every restored state
would then cost a replay, and no two would ever be equal. We did not build it. `drive/` has its own small executor, and shares the
declarations, turns, watchdog, trace format and verdicts. It lacks progress checks, stages and restarts from rare states.

**Picking steps.** The published bug of 0.5, with three voters and a learner, in runs of 600 steps:

| | Found | Runs needed |
|---|---|---|
| Any possible step, equally likely | 0 of 5 seeds | over 20,000 each |
| Drawn rates, and spells of partitions and pauses | 20 of 20 seeds | 20 to 747, median 114 |

That is 8 to 18 s of CPU (median 11) for the whole command on one thread, of which about 6 s is starting the JVM and listing
suites. The traces shrink to 27–56 steps, and in all twenty the learner's answer lets the read out. No guard is on in that check,
and the scheduler knows nothing of leaders or learners.

**The model.** The first `Linearizable` kept every explanation of the answers so far. With two reads open and dozens of writes in doubt, one
step took over 10 s, and the watchdog reported a hang. The second keeps one order, and searches again only if an answer does not fit
at its end. A test compares it with trying every order, on 20,000 random histories.

## What each bug cost

One thread. Runs until the first violation, for each seed that we tried; a miss gives the runs that it made.

| Bug | Check | Runs | CPU |
|---|---|---|---|
| 2, a read joins an old round | `0.7.without-one-read-at-a-time` | 227, 234, 1,248, 1,475, 4,728 | 8–30 s |
| 3, an answer from an old term | `0.7.without-dropping-old-answers` | 59,100, 61,679, missed in 184,633 | 87–94 s; 237 s |
| | the same for 0.5 | 59,100, 84,075, missed in 199,519 | 89–122 s; 239 s |
| 4, a refused write takes effect | `0.5.without-doubting-late-refusals` | 1,197, 4,296, 9,797, missed in 25,084 and 35,944 | 21–31 s; 57 and 69 s |
| 5, 6 or 7, whichever comes first | `0.7.without-careful-removals` | 24 to 1,020 over ten seeds | 9–17 s |
| 6, on a promotion | `0.7.guarded.changes` | 60,391 (one seed, sharing threads) | about 140 s |

With the guards on and fixed members, 143,000 to 160,000 runs found nothing in each of five groups on 0.7, and in the three without
learners on 0.5. Shrinking is weaker for the deep bugs: 50 to 120 steps are usual, and one trace kept 547.

## How far these are blind finds

We read the library's source before writing the driver, and suspected bugs 2, 3 and 4 from it. No schedule, invariant or weight names
them, but two additions were made with them in mind. Bug 2 stayed hidden for about 3,400 runs in each of several groups until spells could
pause a node and requests changed pace; it then came in run 2,802. Hand-overs of leadership were added to make terms change more
often. Bugs 5 to 7 were a surprise: they came as soon as the members could change.

## Wrong guesses

- We suspected that a deposed leader acknowledges entries that it never synced. 125,000 runs showed nothing, so it is not reported.
- One of the first traces of bug 5 restarted a node that had learned of its own removal. That is the operator's mistake, so the driver
  now leaves such a node down. The committed traces of bugs 1 to 7 have no crash at all.
- We blamed all losses under changing members on a leader that removes itself. Guarding against that uncovered bug 6.
- The first violations were the checker's own: it forgot lost messages, so a repeated run numbered look-alike messages differently. Its
  test of determinism caught that in the first run.
- The largest cost in a profile was a thread group, which the library's builder makes for an executor that we then replace. Replacing
  that class, and not walking over lost messages, took a step from 14 to about 6 µs.
