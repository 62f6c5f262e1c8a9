# The new commit path against d98a959a

**A commit costs half the CPU, but no step of the new code was within the limits.** It keeps up with twice the rate at the same median, and stalls of up to 2.2 s spoil its p99. At 10,300 its p99 is no better than before.

`./piecewise bench --warm-up 40s --time 60s --rate …` ran on a 32-core EPYC, with the two commits in turn, three times each. That is 256 shards × 3 in 12 processes, a million accounts at Zipf 0.99, and default settings.
Each commit ran its own `bench`. The new code's three rates follow each other on one cluster, and the old code was offered only the first. Every audit passed.

| Commit | Offered | Run | Committed | p50, ms | p99 | p99.9 | Longest | Worst hot account's p99 | CPU µs | Leader changes | Within the limits |
|---|---|---|---|---|---|---|---|---|---|---|---|
| d98a959a | 10,300 | 1 | 10,010 | 8.7 | 40 | 60 | 122 | 46 | 1,811 | 0 | Yes |
| | | 2 | 9,990 | 10.7 | 119 | 212 | 433 | 140 | 1,914 | 0 | No |
| | | 3 | 9,995 | 9.1 | 65 | 130 | 371 | 75 | 1,872 | 0 | No |
| 3cd80d13 | 10,300 | 1 | 9,974 | 6.8 | 66 | 150 | 375 | 77 | 940 | 2 | No |
| | | 2 | 9,998 | 7.2 | 232 | 537 | 847 | 331 | 952 | 1 | No |
| | | 3 | 9,993 | 6.6 | 68 | 216 | 532 | 81 | 921 | 0 | No |
| | 15,500 | 1 | 15,047 | 8.9 | 362 | 715 | 1,694 | 727 | 657 | 0 | No |
| | | 2 | 14,995 | 9.2 | 363 | 648 | 1,901 | 897 | 672 | 0 | No |
| | | 3 | 15,062 | 9.6 | 429 | 690 | 1,426 | 583 | 691 | 0 | No |
| | 20,600 | 1 | 19,965 | 10.3 | 211 | 559 | 1,236 | 399 | 559 | 0 | No |
| | | 2 | 19,951 | 11.6 | 658 | 1,193 | 2,243 | 1,140 | 601 | 0 | No |
| | | 3 | 20,000 | 9.8 | 50.4 | 107 | 254 | 61 | 519 | 0 | No |

The host made the old code's processors wait for 59, 12 and 9 s in all, and the new code's for under 2 s a run. So the host does not explain the new code's stalls, and may explain the old one's.
The busiest loop was 56 to 83% full. In the first run of the new code, shards moved during the first step.

**The cause of the stalls is not known.** They were worst in the second step of two runs, and large there in all three, which suggests work that comes after a fixed time or number of commands.
[Pauses of the collector](jvm-options.md) were too short in other runs.

## Three more runs

Each ran once at 3cd80d13, at 15,500 a second for 105 s, with the balancer off.

| Variant | p50 / p99 / p99.9, ms | Seconds whose p99 was over 250 ms |
|---|---|---|
| Default | 8.9 / 456 / 824 | 4 to 6, 9, 16, 17, 104 |
| `--save-every 2000` | 9.7 / 517 / 1,341 | 34 to 36, 74 to 76 |
| `--zipf 0` | 8.7 / 43 / 354 | 7 |

- A calm second has a p99 of 15 to 25 ms. A few episodes of one to three seconds decide the run's.
- They come without the balancer, and no safepoint took over 18 ms.
- Uniform keys had one short episode. So hot accounts probably prolong a stall that something else begins.
- The first run had hardly any deoptimization during its episodes. The second had a burst about when each of its two came, in the code for shedding and for questions about votes, which runs only once a stall has begun.
- The times are irregular, which speaks against the guess above. Slow syncs and slow turns have not been lined up with them; that is the next thing to do.
