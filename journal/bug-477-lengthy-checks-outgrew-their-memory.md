# B477: Two lengthy checks outgrew their test's memory

**Found by** the first recorded run of `OnRequestChecksTest`, which is tagged `long`. **Open.**

**How it shows.** `participant.safety.two-conflicting-failover` and `participant.refines-shard.declined-everywhere` are `inconclusive`: "ran out of memory, after 121,300,938 states, complete to depth 65". Neither finds a violation.

**Cause.** Both fitted in 8 GB when they were written. They grew at c6fc85b3, which made the checks run the protocol that a node runs, with log positions in votes and a check of recovery points.
That commit was found by bisecting the second check at smaller bounds, and then confirmed for the first. CI runs neither.

| States | 88fb40ff | Before c6fc85b3 | c6fc85b3 | 44f388ea |
|---|---|---|---|---|
| Failover, as declared | 64.7 million | | | Over 121 million |
| Failover, one message in flight and two queued | 16.4 million | 12.6 million | 32.2 million | 30.4 million |
| Declined, as declared | 45.9 million | | | Over 120 million |
| Declined, no timers, one in flight and two queued | 833,715 | 678,827 | Over 2.1 million | |

**Attempts.**

| Attempt | Result |
|---|---|
| `withInstantFetchers()` for the declined check, with 4,900 MiB for states | Exhausted, with 131,871,277 states, in 267 s on four shared cores. That leaves out the real fetchers, and needs more than the usual three fifths of the heap |
| A heap of 11 GB, with 6,000 MiB for states, for the failover check, which has instant fetchers already | Out of memory at the same 121 million states, after 443 s |

Neither was kept, since each changes the test's workload or limits and the test would still fail. Smaller bounds would pass, and be weaker.
What is left to try is a state that takes fewer bytes, or states on disk. The runner also has no times for these cases, and so would end them after about eleven minutes.

**Test.** `./piecewise test --long OnRequestChecksTest` fails.
