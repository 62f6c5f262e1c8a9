# The first complete version

Tag `first-version`, commit `673f98be7e1b`. Later versions are measured against it.

**It holds about 4,900 committed transfers a second within the latency limits, for 60 seconds, in two runs of three.** The floor
that we aim for is 40,000 for ten minutes. Every audit below passed, overloaded runs included. Three earlier runs at
30,000 a second were stopped after 40 s with no result, and so with no audit.

## Figures

One AMD EPYC virtual machine with 32 cores and nothing else running; 256 shards × 3 in 12 processes, with the load generator beside
them; a million accounts at Zipf 0.99; default settings. Each run founded a new cluster and then took the three rates in turn.

```
./piecewise up --dir D --nodes 12 --shards 256
./piecewise bench --dir D --rate 5000 --time 60s --warm-up 45s
./piecewise bench --dir D --rate 8000 --time 30s --warm-up 5s --reuse
./piecewise bench --dir D --rate 12000 --time 15s --warm-up 5s --reuse
```

| Offered | Run | Committed/s | p50 ms | p99 | p99.9 | Longest | p99 of the worst hot account | CPU µs a commit | Bytes written a commit | Within limits |
|---|---|---|---|---|---|---|---|---|---|---|
| 5,000 | 1 | 4,847 | 5.6 | 33 | 57 | 99 | 39 | 3,499 | 26,374 | yes |
| | 2 | 4,873 | 3.8 | 48 | 87 | 166 | 59 | 3,485 | 40,800 | no |
| | 3 | 4,870 | 3.7 | 37 | 69 | 132 | 43 | 3,451 | 44,289 | yes |
| 8,000 | 1 | 7,723 | 2,130 | ∞ | ∞ | ∞ | ∞ | 3,076 | 21,496 | no |
| | 2 | 7,778 | 5.6 | 99 | 197 | 362 | 118 | 2,502 | 27,187 | no |
| | 3 | 7,787 | 1,032 | 8,864 | ∞ | ∞ | ∞ | 2,907 | 26,723 | no |
| 12,000 | 1 | 11,605 | 10.5 | 199 | 279 | 439 | 231 | 1,755 | 19,543 | no |
| | 2 | 11,637 | 10.4 | 142 | 196 | 309 | 166 | 1,810 | 14,136 | no |
| | 3 | 11,669 | 7.7 | 60 | 90 | 124 | 72 | 1,756 | 25,091 | no |

∞ means no answer in 15 s. "Committed" includes late commits, so in an overloaded run it is no rate that was held. No leader changed
in any run. The largest process peaked at 615 MiB at 5,000 a second, and at 1,344 MiB overall. Ten minutes, 100 million accounts,
data far larger than memory, and stalls after faults at this load were not measured.

## What limits it

These come from single exploratory runs on slightly earlier commits.

- **CPU, much of it spent waking threads.** The cost of a commit halves from 5,000 to 12,000 a second, as batches grow. At 12,000 one
  node's time went to its event loops (34%), its network thread (32%, two thirds of that in the kernel), its storage threads (21%)
  and the log's writer (8%). 40,000 a second needs under 800 µs a commit.
- **Overload feeds itself** ([backlogs.md](backlogs.md)). Once behind, clients and coordinators resend, and refusals come too late. Why
  8,000 a second fell behind twice when 12,000 then did not is unknown. One suspect is the compiler, which took 15 to 20 s of CPU in each JVM to
  warm up, and more at some later steps.
- **Tried, with no clear gain:** one event loop for each node, the parallel collector, and huge pages with a larger starting heap (within the
  limits at 8,000 a second, but behind at 12,000). The quick compiler alone was much worse.

## Checks on this commit

`./piecewise check` passed all 90 checks in 157 s on 24 threads, and `--whole` its four, while a fault test shared the machine.
TwoPhase with 11 managers gave its 366,993,408 states in 85 s then. The check of the promises is in [promises-check.md](promises-check.md).
