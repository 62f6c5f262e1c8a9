# Pinning the nodes of a local cluster

**Problem.** Twelve nodes on one machine have about fifty busy threads, which the kernel moves freely among 32 cores. A loop hands its messages to its workers in every round, so most of what a
thread touches was last in another core's cache. A trial that confined each running node to three cores took 18% off the time of loops and workers, and 27% off that of workers alone (one step of 4 s at 35,000 transfers a second, on an EPYC).

**The rule.** `up` and `start` divide the cores that they were started on. One core in 16 is left out, for clients and witnesses. Each founding node gets the next whole number of cores above its even share,
so neighbours overlap: twelve nodes on 32 cores have three each, among the first 30.

| Question | Choice | Rejected |
|---|---|---|
| How do two clusters avoid the same cores? | Every cluster covers all of them evenly, whatever its size. Three nodes get ten cores each | Three cores a node from the lowest up, which piles small clusters on the first nine. Looking for idle cores, which differ a minute later |
| A small machine | No pinning with under two cores for each node, or under a quota of CPU time | One core each: the node with the hottest shard needs more than its share |
| When? | Once the node answers, with `taskset -a` | As it starts, when the compiler can use the cores of nodes that are idle |
| A node that joins | It stays free | Dividing again. `add` may run under another mask than `up` did, and would then move every node |
| No `taskset` | Nothing is pinned | Refusing to start |

**The gain of this rule by itself has not been measured.** The trial used all 32 cores. Only the chosen rule was built. It does not read the machine's topology, so a node's cores may lie in two caches. It gains nothing where each node has a machine of its own.

Later, only a node's loops and workers stayed pinned. [The timeline of stalls](stall-timeline.md#settings-tried-in-turn) has that change, and what wider shares cost.
