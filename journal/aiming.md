# A gate that aims at the edit

## The problem

After an edit, up to 125 checks shared a minute evenly, and a comment ran as many as new code did. On clean code the gate was `inconclusive`: here 20 of 230 checks had not reached their goals after 540 s of CPU.

## Finding the edit

| Option | Why, or why not |
|---|---|
| `git diff` | It needs a repository, and sees comments and no inlined constant |
| A hash of each method, kept with the verdicts | It cannot say which lines, and every class must be parsed at each start |
| **Compare class files** | Chosen. The launcher and `plant` already put edited classes before the last build's. A pass also keeps its classes as a jar, and checksums say which few to parse |

Instructions are compared without their jumps' targets, and variables by slot or name. The changed lines lie between the common head and tail of a method, so two edits in one method count all lines between them.
A version that has passed is compared with those before it, so that a second seed still aims at a bug that the first has missed.

The verdicts' hashes now leave out line numbers and the names of local variables.

## Spending the time

Only the changed lines get probes, so clean code runs at full speed. Each probe gives one point, divided among the checks by the cube root of how often they pass it for their time.
A check's weight goes from 1 to 13 with its points if its suite is the nearest by package, and otherwise from 0.04 to 4. Of its restarts, 60% begin just after a step through the edit.
In the second half, a check that has yet to reach its goals gets its even share. None of these numbers was tuned.

A corpus of stored runs, kept by the branches that they reach, was not built. It needs probes on all code in each clean run.

## Results

With [step rules](step-rules.md), one seed, 6 or 8 threads of a busy machine, and nothing remembered: 21 of 22 catalogued bugs were found, in a median of 6 s from the start of the JVM.
Through the launcher, with the build and a clean run remembered, one of them took 9.6 s and 29 s of CPU until the command had ended. These are known bugs, and say little of unseen ones.

## What a pass means

Some goals take a check over 10 s, and its even share is 2 s. So a minute cannot reach them all.

| Option | Why, or why not |
|---|---|
| Stay `inconclusive` | A verdict that clean code always gets is ignored |
| Drop the hard goals, or the slow checks | The run without a clock needs them, and those checks find bugs long before their goals |
| **Call such a check a partial sample, in the gate alone** | Chosen. It names what it missed, the verdict counts it, and no other kind of run recalls it |

**This redefines a pass, and is no gain of the search.** Runs that exited with 3 now exit with 0, so passes of the gate cannot be compared with earlier ones.
An independent review found two holes, which are closed: an edit that only partial samples have reached is `inconclusive`, and so is a check that finished no run.
An edit that makes a goal unreachable can pass the gate as a partial sample. It still fails `check` without `--time`, which the tests run.

The first limit was wrong. A check that had made nine times its declared runs stayed `inconclusive`, but a restart is counted as six runs, and clean code failed. After that fix, two gates of two passed on clean code from nothing,
with 24 and 33 of about 255 checks partial. Of two on harmless edits, one passed with 47, and the other met a false alarm of a step rule. Twenty were not run, and these came before the two holes were closed.
A later gate that got only 200 of its 480 s of CPU was `inconclusive` in 145 checks, most of them because the second JVM had not replayed their samples in time. That is not fixed.
