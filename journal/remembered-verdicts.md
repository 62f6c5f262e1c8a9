# Remembered verdicts

The whole plan took 157 s on 24 threads in the first version, and a team changes one component at a time. A stale pass is worse
than a slow one, so the question was what a verdict depends on. Times here are from a very busy machine.

| The key | Why not |
|---|---|
| Source files, by module | It is bytes that run: a stale build or a planted patch would fool it. And `contracts` holds every model, so any change there would run everything |
| The classes that a run loaded | All checks share one JVM, and a longer run may load a class that this one did not |
| The check's objects, and the code of their classes | A lambda does not say which method it is, and the code that built the check could have set static state |
| **Every class that the suite names, transitively** | Chosen. The others were only thought through |

A class file's constant pool names all that it can lead to, short of reflection, so lambdas, rare branches and messages that
nobody sends come for free. An inlined constant changes the bytes of its user. Bounds are made by the suite's code. Reflection
and outside inputs show in the same pool, and widen the key or forbid it. None of the store's suites reads outside input.

The price is that a suite is the unit. Changing one bound runs its siblings, and `store.on-log-models` runs after a change to the
real log, which it does not use, because its suite also holds the controls. A comment that moves lines counts as a change.

**Effort.** A sample under `--time` is worth what it was given. We key it by its nominal share of the cores, not by the steps that it
took, or the same command would never be remembered twice. So a pass from an overloaded machine is kept with few runs, and says how
few. A timed and a declared sample never stand for each other, as either may be the shorter.

**A build during a run** could pair old code with a new hash. We first hashed twice, before and after. That made even `--all` wait about
a second before searching, which `bugs` would have counted as the cost of finding a bug. Now sizes and dates of files are compared.

**What changed** since a check last passed is kept too. It is the only evidence of whether a failed refinement is the code's fault
or the model's. Its first version counted a sample that had been called off as a pass; a test caught that.

## The build

| After an edit to the table | Seconds |
|---|---|
| Maven, without format and warnings | 16 to 18 |
| javac, everything above the checker (461 files) | 11 |
| javac, the table's module alone | 2.6 |
| The launcher now: that module and its dependents (183 files), then the JVM and a tiny check | 10 |

Compiling the one module would leave old constants inlined in others, so its dependents are compiled too. javac writes the same
bytes as Maven did (we compared them), so the other components' verdicts still hold. The wait for a whole component's checks
is in [the campaign](campaign.md). The goal of 10 s is missed: building and starting alone take about that here.
