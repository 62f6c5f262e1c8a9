# What the fixes after faa236d cost in speed

Each [bug's page](README.md#bugs-that-aimed-attacks-found) says what its own fix costs. This is their sum on the ledger, on a quiet 32-core EPYC: `./piecewise bench --rate 15000 --warm-up 35s --time 20s`,
three runs of each commit in turn. The table has the median and the range, and every audit passed.

| | faa236d | b3ee121 |
|---|---|---|
| CPU for a commit, µs | 1,212 (1,195–1,229) | 1,230 (1,195–1,238) |
| Bytes written for a commit | 7,970 (7,602–8,120) | 8,552 (8,440–8,552) |
| p99 of all requests, ms | 42 (34–56) | 50 (40–67) |
| Runs within all the limits | 1 | 0 |

About 7% more is written. The CPU shows no clear change. The p99 was 6 to 11 ms longer in each pair of runs, though the ranges overlap. Higher rates and 100 million accounts were not measured again.
