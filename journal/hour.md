# An hour of the ledger

**Nothing decayed in an hour at 22,000 transfers a second, but the run was not within the limits, and 40,000 was not tried for an hour.** One run, of dc3d206. Nodes then had the
parallel collector and no pretouched heap; they have G1 again, so the heap's column does not describe them now.

Twelve nodes on six 6-core EPYC virtual machines, and the load on a seventh; 256 shards × 3, 100 million accounts, Zipf 0.99, default settings. The network was tunnels, which took about a core of each machine.
Each node ran under `benchmarks/soak-node`, against `bench --connect … --accounts 100000000 --loaded --rate 22000 --time 60m`. Every minute is in `benchmarks/data/hour.csv`.

| Minutes | Commits/s | Median window's p99, ms | Worst window's | Windows within 50 ms, of 60 | CPU µs a commit | Resident MiB | Heap after a collection | Log MiB | Table MiB |
|---|---|---|---|---|---|---|---|---|---|
| 0–10 | 21,368 | 66 | 6,136 | 5 | 633 | 1,224 | 541 | 449 | 990 |
| 10–20 | 21,360 | 52 | 144 | 27 | 600 | 1,610 | 903 | 418 | 1,302 |
| 20–30 | 21,360 | 42 | 266 | 50 | 582 | 2,010 | 1,280 | 434 | 1,597 |
| 30–40 | 21,351 | 41 | 121 | 51 | 582 | 2,417 | 1,662 | 434 | 1,870 |
| 40–50 | 21,351 | 69 | 378 | 1 | 629 | 2,651 | 1,882 | 433 | 2,206 |
| 50–60 | 21,349 | 48 | 105 | 38 | 600 | 2,634 | 717 | 449 | 2,524 |

Sizes are the largest node's. Over all 99 million requests p50 was 15 ms, p99 106 and p99.9 2,269; the longest wait was 14.9 s, and none went unanswered. **The audit passed**: 77.5 million commits and
26 million balances, read back in 3 minutes. The load generator was given a 12 GiB heap, and used it.

- **The heap is bounded.** The old generation gathered about 35 MiB of garbage a minute. Each node had one full collection, between minutes 46 and 52, of 85 to 129 ms, which left about 260 MiB.
  No process passed 2.7 GiB. Logs stayed level.
- **Tables grow by about 100 bytes a commit on each replica**, which is 3.4 GiB a node for an hour at 40,000 a second (calculated). Ids are first swept after 75 minutes, so this run never swept.
- **From minute 2 to minute 4 waits were seconds long, and I do not know why.** There were 459 changes of leader in the hour with no fault made; when they fell was not recorded. No collection took over 46 ms in those minutes.
  Other machines were being joined to the same tunnels about then. That spell is where the p99.9 comes from.
- **Minutes 40 to 50 were slower throughout**, also unexplained. Tables grew no differently, and the next ten minutes were better.
- **The kernel counted 37,000 bytes written for a commit**: 21,000 in the first ten minutes, and about 40,000 from the twentieth. The tables [account for](write-back.md) under 2,000, so the rest should be the log's small synced writes.
  Why it rose was not looked into.

The rate came from a ladder on the same machines (e80b121, 25 s a step): p99 36 ms at 10,000, 48 at 16,000, 52 at 22,000, 111 at 28,000, and 2,222 at 35,000.
