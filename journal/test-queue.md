# One queue of tests

**The problem.** `.ci/run` took about 66 minutes on 32 cores, most of which were idle. Maven tests a module only after those that it depends on, `CheckTests` ran one check at a time, and
about 120 clusters ran in one JVM, three at a time at best, on ports that a racy probe picked. No run had kept its times. The goal was 20 minutes, with no test dropped, shortened or retried.

## Options

| Option | Result |
|---|---|
| Five Mavens side by side, each in a copy with its own namespaces | 21 minutes on 24 cores, without the build, `fuzz`, `mutants` and the known issues. The groups were made by hand and ended between 429 and 1,278 s. Clusters shared cores, and one ran out of time |
| Surefire's forks, or JUnit's threads | Not tried. Both keep Maven's order of modules, neither gives a test cores or a network, and a fork takes a whole class. `RecoverTest` alone is a quarter of an hour |
| **One build, then one queue, on JUnit's launcher** | Chosen. It is `testing/runner` |

## How it works, and why

**Discovery** asks JUnit, on each module's class path. An extension skips the bodies of tests, so factories and sources of arguments list their cases, and each check or cluster can be a job.
The first version looked for methods, and so dropped `DiskContractTest` in silence: a parameterized class has no methods until it runs. Since then every `*Test.java` must yield a test, and
each job's events are held against its list. Cases are selected by number, so a method that is split must name its cases alike in each JVM, and that is checked too.

**The default is what a cluster needs:** three cores, namespaces, and a guess of 60 s. `needs.txt` lists the exceptions, so a rename or a new test costs time, and never isolation.
Annotations would have put the same facts in every module's tests, with a dependency on the runner.

**Checks use idle time.** A cluster of `RecoverTest` keeps about 1.3 of its three cores busy. A batch job reserves one core, since the checker calls a handler hung after 10 s by the clock,
and runs on all the others at the lowest priority. `chrt --idle` alone does not give that: with autogroups, Linux shares a core between sessions first, and each node has a session of its own.
So each job gets a session, and a batch job lowers its session's weight too.

**Longest first** was at first strict. On eight cores, a job of four then waited 13 minutes behind `PromisesTest` while three cores stood empty. Now shorter jobs pass one that waits for a long job.

**Memory** was at first read once, at the start. Other programs then took 100 GB, and later gave it back, so it is now read before each start. A check's JVM holds 3 to 6 GB, and a cluster 4 to 12.

**Starvation.** Four classes watch for a few seconds that nothing is served, and would pass on a cluster that got no CPU. The runner reads each thread's `schedstat`. A cluster is starved if, for 4 s, its threads
wait for more than a core each and yet get less than a third of its cores. One that overloads its own cores waits too, but uses them. With 40 busy loops on its two cores, `RemovedPeerTest` passed and the runner failed it.
This does not see a slow disk, which all jobs share. At first it [lost the time of killed nodes](bug-starved-by-its-own-nodes.md).

**No root.** As `nobody` on two cores, with user namespaces, clusters and the browser passed. Only `StatusTest`'s hung disk needs root, for its loop device.

## What it gained

`.ci/run` ran once on a clean clone of 0376dfc9, on 32 cores. Its queue of 2,191 tests in 220 jobs took **15 min 10 s**. The build and the listing come before that. They were not timed in that run,
and took 20 to 40 s in others, with Maven's downloads in place. No job was starved or skipped. Six tests failed on an assertion or a checker's violation.

The longest were `PromisesTest` (731 s on six cores; 815 s on four, on a busy machine), the check `whole.promises` (201 s), `PromisesTest`'s second case (200 s) and the strict build (166 s).
The one sample that was taken, after ten minutes, showed the cores 13% idle. So the suite is bound by CPU, and `PromisesTest` is a floor of 12 minutes. The parts were not measured one by one.

The forecast said 18 minutes, with 50 tests at the guess of 60 s. With that run's times it says 16. It says 3 minutes for `--quick` on 32 cores, where the strict build is the floor, and on two cores
18 minutes for `--quick` and four and a half hours for everything. None of those three has been run. Neither has `--long`.

## An AOT cache for nodes does not pay

Three nodes were started on a busy machine, three times each way, alternately. A node took 3.9, 4.3 and 4.7 s of CPU without a cache, and 3.5, 3.6 and 3.7 s with one. `up` took 4.9, 5.2 and 5.7 s without, and 4.2, 4.6 and 5.3 s with.
An earlier trial, with the whole tool on a node's class path, had shown 5.7 against 3.6 s. Half a second for each start is about 2% of the suite's core time. But the cache needs a training run of about 11 s after every build,
which delays the longest test, and planted bugs could not use it. It was left out.
