# The suite's time goes to starting nodes

**The problem.** The suite had grown from [15 minutes](test-queue.md) to 32 on 32 cores. About 400 tests start clusters, each on three cores of its own, so nine ran at once, and the queue was bound by those places.
Such a test starts about ten JVMs, which live for seconds.

All figures are single runs on two or three cores of a machine with a load of 40 to 120. CPU times are from each thread's `schedstat`. Trust ratios more than seconds.

## One node's start

A cluster of three nodes and two shards, until `up` returns. Each row adds to the one above.

| | CPU of a node, s | What went |
|---|---|---|
| As users run it | 9.6 | |
| No optimizing compiler | 6.9 | 1.5 s of C2, and some noise in the next item |
| 256 MiB touched in advance, and not 1 GiB | 5.5 | Touching 1 GiB took 2.7 to 3.9 s. On this virtual machine, a page's first use costs that much |
| An AOT cache | 2.5 | 0.8 s of the main thread, and 0.5 s of the loop. The 256 MiB also happened to cost nothing in this run, and 1 s in the last |
| No touching at all | 3.0 | Nothing that showed. **Chosen,** since the heap then keeps the sizes that users have |
| No huge pages | 2.9 | Nothing, so they stay |

[An earlier trial](test-queue.md#an-aot-cache-for-nodes-does-not-pay) dropped the cache, as half a second of 4.3, for 11 s of training after every build. Beside the other savings it is a third of what is left.
The runner now trains only for a run that has five minutes of such tests, from one node's warm-up, which took 23 s on three cores.

## One test

`RestoreTest.aNewChildNeverMeetsTheTableOfAForgottenOne`:

| | Cores | Wall, s | Reserved core-seconds | CPU, s |
|---|---|---|---|---|
| Before | 3 | 40 | 120 | 89 |
| **With those options, and the test's own JVM without C2** | 2 | 32; 42 beside builds | 64 | about 50 |
| That, without compiling ahead from the cache's profiles | 2 | 30 | 60 | 49 |
| That, with four times the thresholds for compiling | 2 | 35 | 70 | 54 |

So this test is no more crowded on two cores than it was on three. Of a node's remaining 4 s, a third is C1, a third its loop and a fifth its main thread.

## What keeps the old settings

A node without C2 is not the node that users run under load. Tests of heavy load, overload, stalls, memory and the options themselves say `optimized` in `needs.txt`, and run as before. Those with a light load in the background keep three cores.
So do classes whose many nodes are bound by CPU: one case of `RestoreTest` passed on two cores, but took 124 s, where an idle machine had needed 80 on three.
Nodes that tests start one by one had the JVM's defaults and the whole tool on their class path. They now have a node's own options and class path.

**The whole suite took 27:49 on 32 quiet cores,** with 3,509 tests, where 3,346 had taken 31:53. The guess had been 20 minutes, and the aim is 15. On 24 cores beside other work it took 34:12.
In that run `DurabilityTest` used two to six times its earlier CPU time. The cause was not found.

## Not done

- **Sharing cores between clusters.** It would fill the waits for leases, but one test's starts would then fall into another's deadlines.
- **A cache for witnesses and verbs.** A witness starts in 1.3 s of CPU, and no variable reaches its options. Tests run verbs in their own JVM.
- **A cache for users.** It would suit the archive of a release, whose jars never change.
- **Shorter waits.** They are leases and the 8 s for which a test watches that nothing is served. To shorten those would check less.
- **The launcher's compiler flags for the tests that run checks.** The table's 12 checks took 434 s of CPU with them and 442 without, side by side.
- `PromisesTest` still takes 12 minutes by itself.

## A test of full disks that raced

`FullDisksTest` expected `status` to name all three nodes as nearly full. Three runs logged each node's state for a while after writes had been refused for 10 s.
In one of them, node 1 had room again 11 s after it had filled, and kept it. The other two stayed full, and so did all shards. That is the rule: two full disks of three stop the writes, and then nothing fills the third.
The guess was that writes would flap. They did not in those runs, but they may rightly resume once after a merge, so the test now asserts only what it saw amid one unbroken spell of refusals.
