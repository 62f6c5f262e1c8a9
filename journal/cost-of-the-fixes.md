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

## With the later fixes

The same command, on the same kind of machine, again with three runs of each commit in turn. Every audit passed.

| | faa236d | ca06412 |
|---|---|---|
| CPU for a commit, µs | 1,163 (1,153–1,178) | 1,320 (1,300–1,350) |
| Bytes written for a commit | 8,056 (7,757–8,188) | 10,653 (10,152–10,757) |
| Median wait of all requests, ms | 8.9 (8.7–9.3) | 12.4 (12.3–12.5) |
| p99 of all requests, ms | 52 (31–70) | 43 (41–68) |
| Runs within all the limits | 1 | 0 |

A commit now takes 13% more CPU and writes 32% more, and the median wait is 3.5 ms longer. The p99 shows no clear change. [B23's citations](bug-23-copies-of-running-nodes.md) are the likely cause of most of that, but the fixes were not timed one by one.
One later change adds a few bytes to each answer of a replica, and was not timed. The ledger does not show the largest cost: [a pipeline of plain writes](bug-165-a-pipeline-ties-shards-together.md) to many slots is now up to 60 times slower.

## The final code

The same runs, with all fixes. Every audit passed.

| | faa236d | 064227c |
|---|---|---|
| CPU for a commit, µs | 1,179 (1,176–1,208) | 1,408 (1,360–1,410) |
| Bytes written for a commit | 7,902 (7,455–8,166) | 10,037 (9,708–10,133) |
| Median wait of all requests, ms | 9.1 (8.9–10.3) | 15.1 (11.6–16.0) |
| p99 of all requests, ms | 32 (31–36) | 148 (46–315) |
| Runs within all the limits | 3 | 0 |

A commit takes 19% more CPU and writes 27% more, and the median wait is 6 ms longer. **The p99 is much longer, and this machine no longer keeps the limits at 15,000 transfers a second.** Two of the runs had 14,000 and 48,000 resends,
so the cluster was at the edge of overload. We did not trace which fix costs that. Each bug's page says what is known of its own cost.
