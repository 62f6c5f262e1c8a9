# What the witnesses, the fence, the guards, the relay and counting bytes cost

`./piecewise bench --warm-up 40s --time 60s --rate 31000`, alternately, on an otherwise idle 32-core EPYC. That is the ledger on a million accounts, with 256 shards in 12 processes. Every audit passed, and every request was answered. Waits are in ms.

## The first measurement missed the limit

| Commit | Committed a second | p50 | p99 | p99.9 | Longest | Worst hot account's p99 | CPU µs | Bytes | Resends | Seconds waited for the host |
|---|---|---|---|---|---|---|---|---|---|---|
| c8f9d869 | 30,022 | 15.1 | 41.8 | 59 | 100 | 48 | 621 | 9,724 | 0 | 102 |
| 05a5c3ef | 30,098 | 13.0 | **73.4** | 146 | 228 | 86 | 606 | 9,898 | 7,701 | 11 |
| c8f9d869 | 30,123 | 13.2 | 34.1 | 47 | 79 | 40 | 630 | 9,579 | 0 | 6 |
| 05a5c3ef | 30,076 | 13.9 | **94.7** | 252 | 370 | 102 | 634 | 9,860 | 28,167 | 14 |
| c8f9d869 | 30,079 | 12.2 | 30.9 | 42 | 68 | 37 | 584 | 9,684 | 0 | 2 |
| 05a5c3ef | 30,061 | 12.8 | **64.7** | 85 | 123 | 74 | 603 | 10,033 | 168 | 1 |

The CPU and the median were level, and the p99 had doubled in every ten-second window, for reads as for transfers. That is the mark of a short, regular stall, and not of more work for each commit.

**Cause.** [The forecast of disks](bug-515-full-disks.md) worked out all of a node's 64 tables anew for each question. The balancer seeks a spare for each of the 768 replicas at every tick, even in an even cluster, and each search asked it once.
So the directory's leader held its event loop once a second. No test could see that, and it is only 2 µs for each commit.

**Fix.** The forecast works each node and each shard out once, and the balancer seeks no spare for a node that is within one replica of the emptiest.
One second of a driven directory of this shape, with its heartbeats, took 44 to 78 ms of CPU before, and 4 to 7 ms after.

## After that fix, nothing measurable

| Commit | Committed a second | p50 | p99 | p99.9 | Longest | Worst hot account's p99 | CPU µs | Bytes | Resends | Seconds waited for the host |
|---|---|---|---|---|---|---|---|---|---|---|
| c8f9d869 | 30,088 | 14.1 | 39.2 | 54 | 93 | 46 | 604 | 9,850 | 0 | 108 |
| fb5dd73b | 30,049 | 12.7 | 35.2 | 57 | 129 | 42 | 593 | 9,641 | 129 | 12 |
| c8f9d869 | 30,080 | 12.4 | 31.3 | 44 | 67 | 38 | 603 | 9,611 | 0 | 2 |
| fb5dd73b | 30,090 | 13.1 | 34.7 | 48 | 89 | 41 | 623 | 9,739 | 0 | 8 |
| c8f9d869 | 30,099 | 13.9 | 36.8 | 51 | 82 | 44 | 640 | 9,747 | 0 | 22 |
| fb5dd73b | 30,055 | 13.1 | 34.7 | 48 | 82 | 41 | 617 | 9,690 | 0 | 13 |

All six are within the limits. The new code's medians of the p99 (34.7 against 36.8), the CPU (617 against 604) and the bytes lie inside the old code's ranges. One of its runs had a wait of 129 ms, which was not explained.
Other commits came between the two measurements, so the gain is not proven to be that fix's alone. The changes were not measured one by one.
