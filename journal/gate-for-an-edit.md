# A gate that runs only the checks which reach the edit

## The problem

On four cores, `check --time 60s` ended `inconclusive` on clean code, just as it did on a missed bug. One thread replayed a sample of each of 312 checks in a second JVM, and ran out of time. The median check made 8 runs.
The check that found a bug had used about 1% of the gate's CPU. `goal-runs.zip`, which spared a fresh checkout its overtime, was one binary file of 5.8 MB that every change to a protocol outdated.

## Which checks run

| Option | Why, or why not |
|---|---|
| Those of the edited module's suite | A spike of this found 12 of 12 slow mistakes where the gate found 7. But it leaves out other suites that run the same code, so it can give no pass |
| Those whose suite depends on the class, as for remembered verdicts | Sound, but a suite is too coarse: nearly all of the store depends on the contracts |
| Those that pass the edit in a short first look | A rare line is then never checked, and nothing says so |
| **Those that executed a changed method in the last full run** | Chosen. A search without a clock is deterministic, so a check that executed no changed method would make the very same runs |

Methods are recorded by a call at their start, which sets a byte. A full run took 120 CPU minutes with that, and 108 without, one run each on a busy machine. The record is a jar of 10 MB.

Four things run outside a check, and would have made this unsound. What builds the checks, and what a class initializer calls, count for every check. So does a class that was loaded before the recording began.
A new override changes no method that ran, so a changed declaration counts for every check that used the class. An independent reading found a fifth: a cache under `ignoringStatic` is filled by whichever check comes first. Such a check always runs.

## What earns a pass

[The rule](../docs/soundness.md#a-pass-of-the-gate) keeps all of the old one but the second JVM's sample of every check, and adds that each edited method must be executed again.

- A first version dropped the limit of a third on partial samples whenever there was a full run. The same reading showed that a change to the checker or the JDK could then pass after one run of each check. The limit is back, over all checks: harmless edits left at most 56 of 312 partial.
- Letting one check's run to a goal stand for the same goal in other checks would have saved most of the overtime below. It was not built. An edit that makes a single check vacuous would pass.
- So would calling a goal reached when its kept run merely could not be followed.

## Results

The ten patches of `bugs/harmless`, after one full run, by `plant NAME check --time 60s`. The time is the whole command's, with about 7 s to plant the patch.
The four cores were shared with other work, and the process got 60 to 80% of them. Each figure is one run, on the store of 0.2.0.

| Edit | Checks that ran | First version | With the changes below |
|---|---|---|---|
| None | 0 | pass, 22 s | |
| `batch-is-always-run-singly` | 9 | pass, 69 s | |
| `every-chunk-is-asked-for-twice` | 37 | pass, 67 s | |
| `orders-go-out-backwards` | 52 | pass, 68 s | |
| `erasure-is-reported-at-the-next-tick` | 68 | pass, 74 s | |
| `decision-goes-out-backwards` | 74 | pass, 69 s | |
| `settled-fellows-are-asked-again` | 82 | pass, 69 s | |
| `decision-goes-out-twice` | 74 | pass, 118 s | pass, 71 s |
| `every-append-is-answered-at-once` | 90 | pass, 84 s | |
| `every-vote-is-looked-up` | 99 | `inconclusive` in 24 checks | pass, 99 s |
| `clearance-waits-for-a-beat` | 97 | `inconclusive` in 43 checks | pass, 131 s |

The last column was run only for three. The slow ones change which messages are sent, so kept runs go astray: 52 of 136 did for the last. Four changes followed, and were measured only together.

1. **Following kept runs took 35% of the samples,** three quarters of that in printing every possible step to compare it with the trace. A message is now printed only if its class's name is in the entry, and plain text skips two patterns. Three ways to follow a run are tried, not six.
2. **They are followed after a quarter of the time,** not half, so that a lost goal leaves time to seek it.
3. **The search goes on from a run that went astray:** from its first skipped step, its last state within the bounds, and the end of each stage. Many had failed a few steps short of their goal.
4. **A timed search's first run has at most 100 steps.** Checks of 20,000 steps a run had used 10 s each without finishing one.

What is still lost when the time is up is mostly in the whole-store checks, whose runs to a goal have 2,000 steps and more. Several kept runs for each goal, or shortened ones, were not tried. Nor was a JVM that stays warm: about 9 s pass before the first step.

## Planted bugs

Nine bugs of the catalogue, from a list of every eighth, by `bugs NAME --seeds 1 --no-whole --threads 3`. The old gate and the new ran side by side on an overloaded machine, on the store of 0.2.0. `bugs` uses no full run, so the new gate had no kept runs, where the old had its committed ones.

| | Found in 60 s | Median CPU of the six that both found |
|---|---|---|
| The old gate | 6 of 9 | 57 s |
| The new gate | 8 of 9 | 51 s |

Both missed `longer-log-wins-the-vote`, with under 60 s of CPU each. In an earlier start under still more load, both missed the two bugs that were tried. The whole catalogue was not run.

## Two small faults

**Two launchers that built at once** broke each other's build. They now share a lock on the checkout while they look at it, and one that must build takes it alone and looks again. An exclusive lock for every start would have made nodes start one after another.

**The diagnosis died of a `ConcurrentModificationException`** (B700). `Rerun` had one `MatchCache`, which is for one thread, and every thread that steered real code along a trace used it. Each now has its own. This was found by reading, and no test reproduces the race.
