# The compiler, the collector and the warm-up

**Problem.** `-XX:PerMethodTrapLimit=0` keeps the compiler from betting on branches. It also turns off the intrinsics that may trap, such as the allocation of a capturing lambda. And a node's first stall was still far worse than its second.

All figures are single runs. The first column is from `./piecewise steps`, four at once on a Xeon. The second is from three nodes on five cores at 5,000 transfers a second, all paused for 300 ms.

| Options | µs a commit | Stall at the first pause, and the second |
|---|---|---|
| A trap limit of 0 | 249 | 905 and 545 ms; 2,910 and 69 in a run with the balancer on |
| That, with the parallel collector | 238 | |
| A limit of 1 (the steps with the parallel collector) | 200 | 6,556 for both, with the balancer on |
| That, and `-C1ProfileBranches` | 197 | 3,637 and 146, with the balancer on |
| A limit of 1, and the new warm-up | | 9,383 and 7,541 |
| **A limit of 0, and the new warm-up** | | **232 and 365** |

On twelve nodes of an EPYC, a limit of 1 held 35,000 a second at a p99 of 38 ms for one step of 4 s, where the default fell behind. **We give that up**, since a node threw away about a hundred compiled methods at its first pause,
and the backlog fed itself while they were interpreted. A limit of 100 had a p99 of 2.5 s on three nodes with no pause at all.

**The warm-up** now has three scratch nodes. It stalls them, sends a backlog with copies through two, and then stops one. Founders of a large cluster run it before they meet.
Run after their machines had started, it came with needless elections. Type speculation is off too, since it caused about half of the remaining deoptimizations at a pause; its cost was not measured.

It also uses up a connection's allowance for replies, which every node otherwise met for the first time in the same second. The runs on twelve nodes elsewhere on this page had no warm-up, since its first form missed the clusters of `up`.
**With no fault, its gain was not shown.** In alternating runs of 12 s on the EPYC, with default settings:

| p99, ms | 20,000 a second | 25,000 a second |
|---|---|---|
| Without, at 868163aa | 501; 486; 270 | 30; 589; 524 |
| With, at 247cf4b6 | 910; 43; 648 | 669; 31; 465 |

So something else begins most of these stalls, and we did not find it.

**The collector stays G1.** On twelve nodes its pauses had a median of 4.8 ms and a longest of 21, against 3.9 and 15 for the parallel one. That saved up to 17% of the CPU in one pair of runs, and next to nothing in another.
Its full collections were never reached, and would probably cause elections. Twice the threads for the collector and the compiler changed little.

**Still open.** Some 15 methods on each node were deoptimized after the first minute, at a class or a lambda that had never run. The warm-up has no move or split.

## Wrong guesses

- That without C1's branch profile the compiler would make no bets. It bets on the interpreter's, which is thinner.
- That a warm-up of 4 s could make speculation safe.
