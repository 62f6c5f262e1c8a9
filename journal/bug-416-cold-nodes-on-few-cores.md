# B416: local nodes that outnumber the cores refused requests with no fault

**Found by** `LostCoordinatorTest`, whose four nodes start cold on three cores under 500 transfers a second. A first write got `-TRYAGAIN` or `-INDOUBT`. The test had been given a resend, and then six cores.

**Cause.** Each JVM compiles the same code. In the first seconds of load, C2 took over a third of the CPU, and the loops ran C1's profiling code meanwhile.
A loop waited for a core nine times as long as it ran. The load's clients timed out, two requests in three were copies, and a request could miss its 1.5 s.

**Options.** Each has three runs of that scene, on a machine whose other cores were busy. The last column is the time for the test's first 20 writes.

| Nodes | The first 500 commits, s | First round, ms |
|---|---|---|
| As they were | 5.8, 6.2, 5.8 | 1,312; 1,061; 706 |
| One C2 thread | 4.5, 4.8, 4.8 | 1,059; 1,561; 3,920 |
| C2 at a nice of 19 | 2.2, 3.1, 4.3 | 350; 646; 824 |
| That, with profiling put off while C2 has a queue | 2.4, 3.3, 4.4 | 603; 1,365; 859 |
| Pools for two processors, not eight | 2.8, 3.9, 3.6 | 435; 323; 713 |
| **No C2, and so no profiling** | 1.9, 2.5, 2.1 | 107; 318; 84 |

Our first guess was that C2's own time was the whole cost. With that time given to the loops they still fell behind.

**Fix.** `up` and `start` leave C2 out when the nodes outnumber the cores. They used to do so only beyond 32 nodes and twice the processors.
They count the cores in their affinity mask, which the nodes inherit, even if their own JVM was told of more, as a test's is. So every test with more nodes than cores now runs them without C2.

**Cost.** Such a cluster never reaches C2's speed. That was not measured.

**Still open.** A node with a core of its own, or one that `piecewise node` starts, keeps C2, and [is slow for its first seconds](cold-code.md#a-cold-leader-on-one-core) under a heavy load.

**Test.** `LostCoordinatorTest`, in its first form and on three cores. Without the fix it failed one run of two, so it shows the bug only by chance.
`DuplicateIdTest` has three nodes, which this fix does not touch. On three cores its first write took 0.1 to 0.2 s. Its earlier failure, on a busy machine, did not recur.
