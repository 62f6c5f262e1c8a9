# What the witness, generations and dated ids cost the ledger

The commit path gained log positions in every vote and decision, the client's id in every vote across shards, deadlines, and ids of 28 bytes in place of 12. Each node also syncs a mark each second.

`./piecewise bench --rate 10000 --warm-up 35s --time 30s`, on a 32-core EPYC, 256 shards in 12 processes, the two commits in turn. Every audit passed.

| Run | Commit | Seconds that the CPUs waited for their host | CPU for a commit, µs | Bytes for a commit | p99, ms | Resends | Within the limits |
|---|---|---|---|---|---|---|---|
| 1 | d98a959a | 214 | 1,838 | 12,315 | 33 | 0 | Yes |
| 2 | 52d89f8f | 576 | 1,783 | 16,529 | 102 | 4,110 | No |
| 3 | d98a959a | 775 | 1,664 | 10,606 | 1,478 | 1,476,384 | No |
| 4 | 52d89f8f | 583 | 1,734 | 10,328 | 2,505 | 2,638,260 | No |
| 5 | d98a959a | 692 | 1,712 | 9,878 | 2,169 | 2,752,768 | No |
| 6 | 52d89f8f | 564 | 1,723 | 10,138 | 3,680 | 2,613,202 | No |

The median CPU is the same within the runs' range: 1,712 µs before and 1,734 after. **The waits settle nothing, and do not rule out a loss.** The host took about a sixth of the CPU time in five runs of six,
and four of them collapsed into resends, two of each commit. The new code held the limits in no run, and the old in one, which was the only run with a quieter host.

The two runs that did not collapse wrote 12,315 and 16,529 bytes for a commit. That is one run each, so the longer ids and votes are only a suspect. No change was measured alone.
