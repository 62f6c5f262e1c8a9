# Every audit

[audit.md](audit.md) has the design, and [promises-check.md](promises-check.md) the runs before there was a verb. **Operations** are
those that got an outcome under load: a whole `MULTI` is one, a ledger transfer is one, and refusals, the ledger's reads and the reading
back are none. **Changes** are the splits and moves that ran behind the faults, and are not counted as faults. Unless a row says
otherwise, a run had one 8-core machine to itself, with a whole local cluster on it. The machines were virtual, and their speeds differ by
up to two times.

## The campaign

Each campaign is 36 audits of 11 minutes with all 26 kinds of fault (24 on three nodes), two crowds and a ledger at 500 a second; and
four clusters of four 2-core servers, each with a client machine, under **real power losses**. Each of those four had 10 losses of all its
servers together, 10 of one, and 16 clock jumps (two hours either way on one server, two days ahead on all), with splits and moves going
on, and slow disks on two servers. A loss of all four counts as one. Whoever has such machines can repeat it with
`audit --connect … --time 640s --crowds 2 --rate 300 --churn`.

| Commit | Runs that passed | Their faults | Power losses | Of all replicas | Changes | Operations | Of them recorded | Runs that failed |
|---|---|---|---|---|---|---|---|---|
| 5887b8e | 36 | 2,843 | 80 | 40 | 3,126 | 79,586,360 | 67,989,796 | 4 |
| 9bdab33 | 40 | 3,347 | 80 | 40 | 3,582 | 94,190,457 | 81,271,758 | 0 |

The second repeats the first, after the fix to `status` below. Its longest history had 5.8 million exchanges, and took 8 s to check.

Beside each, a fifth cluster ran **a build that does not sync** under the same power losses, and failed both times: its nodes found their
logs damaged, and it stopped serving for good (`UNAVAILABLE`). In the rehearsal at 7b56043 it also gave wrong answers.

**Twenty splits and moves of the hottest shard**, ten of them with a process killed half-way, under 1,000 ledger transfers a second and one
crowd (the command is in [docs/audit.md](../docs/audit.md)). Both runs passed, with 510,431 and 574,193 operations. The stalls are the median
and the worst of five, in milliseconds, and include the client's resend after 100 ms of silence. An earlier run, below, was far slower.

| Commit | Split | Move | Split with a kill | Move with a kill |
|---|---|---|---|---|
| 5887b8e | 51, 56 | 90, 366 | 201, 315 | 222, 282 |
| 9bdab33 | 38, 98 | 145, 371 | 198, 310 | 167, 264 |

Every run of the two campaigns:

| Seed | Nodes | Faults at 5887b8e | Changes | Operations | Faults at 9bdab33 | Changes | Operations |
|---|---|---|---|---|---|---|---|
| 1004 | 4 | 61 | 54 | 1,672,291 **failed** | 91 | 84 | 2,485,524 |
| 1005 | 4 | 89 | 75 | 2,302,851 | 84 | 74 | 2,543,650 |
| 1006 | 3 | 91 | 35 | 1,934,540 | 95 | 38 | 2,173,694 |
| 1007 | 5 | 81 | 72 | 2,377,676 | 84 | 79 | 2,561,515 |
| 1008 | 4 + 1 | 86 | 81 | 2,526,524 | 93 | 94 | 2,566,515 |
| 1009 | 4, rare saves | 73 | 61 | 1,686,039 | 75 | 66 | 1,918,273 |
| 1010 | 4 | 83 | 69 | 2,272,723 | 98 | 82 | 2,437,589 |
| 1011 | 4 | 86 | 72 | 2,325,790 | 86 | 76 | 2,460,973 |
| 1012 | 3 | 86 | 27 | 1,631,780 | 92 | 33 | 1,757,826 |
| 1013 | 5 | 77 | 72 | 2,217,905 | 91 | 80 | 2,697,321 |
| 1014 | 4 + 1 | 84 | 64 | 2,434,528 | 91 | 77 | 2,667,574 |
| 1015 | 4, rare saves | 54 | 59 | 1,623,721 **failed** | 94 | 101 | 2,679,561 |
| 1016 | 4 | 90 | 69 | 2,436,245 | 95 | 95 | 2,710,256 |
| 1017 | 4 | 80 | 65 | 2,268,823 | 85 | 78 | 2,343,002 |
| 1018 | 3 | 92 | 24 | 1,786,231 | 98 | 26 | 1,998,074 |
| 1019 | 5 | 91 | 79 | 2,639,759 | 89 | 77 | 2,735,854 |
| 1020 | 4 + 1 | 85 | 80 | 2,624,910 | 88 | 77 | 2,747,472 |
| 1021 | 4, rare saves | 89 | 87 | 2,356,787 | 95 | 107 | 2,418,200 |
| 1022 | 4 | 86 | 68 | 2,301,276 | 86 | 68 | 2,437,524 |
| 1023 | 4 | 88 | 84 | 2,559,231 | 90 | 76 | 2,478,482 |
| 1024 | 3 | 87 | 35 | 1,663,206 | 87 | 39 | 1,570,825 |
| 1025 | 5 | 66 | 55 | 1,656,047 | 83 | 79 | 2,427,023 |
| 1026 | 4 + 1 | 89 | 83 | 2,753,467 | 94 | 90 | 2,636,426 |
| 1027 | 4, rare saves | 92 | 102 | 2,282,768 | 95 | 91 | 2,558,533 |
| 1028 | 4 | 85 | 85 | 2,454,570 | 86 | 80 | 2,623,213 |
| 1029 | 4 | 82 | 73 | 2,250,481 | 86 | 80 | 2,359,190 |
| 1030 | 3 | 71 | 24 | 1,587,625 **failed** | 80 | 31 | 1,900,002 |
| 1031 | 5 | 90 | 75 | 2,640,146 | 90 | 73 | 2,759,308 |
| 1032 | 4 + 1 | 84 | 62 | 2,559,963 | 87 | 77 | 2,779,950 |
| 1033 | 4, rare saves | 80 | 88 | 2,125,492 | 83 | 86 | 2,019,851 |
| 1034 | 4 | 85 | 66 | 2,302,016 | 92 | 86 | 2,414,329 |
| 1035 | 4 | 83 | 69 | 2,620,191 | 90 | 80 | 2,504,208 |
| 1036 | 3 | 55 | 22 | 1,230,608 **failed** | 95 | 29 | 1,857,279 |
| 1037 | 5 | 79 | 59 | 2,358,084 | 84 | 67 | 2,325,822 |
| 1038 | 4 + 1 | 76 | 66 | 2,519,042 | 80 | 70 | 2,982,160 |
| 1039 | 4, rare saves | 84 | 88 | 2,074,436 | 91 | 89 | 2,245,302 |
| 300, 400 | 4 machines | 36 | 226 | 1,890,010 | 36 | 243 | 2,049,159 |
| 301, 401 | 4 machines | 36 | 249 | 1,663,652 | 36 | 255 | 1,722,733 |
| 302, 402 | 4 machines | 36 | 188 | 1,436,908 | 36 | 210 | 1,752,359 |
| 303, 403 | 4 machines | 36 | 273 | 1,652,263 | 36 | 239 | 1,883,906 |

## Runs that failed, or should have passed and did not

| Commit | Seed | What it said | Cause | Fix |
|---|---|---|---|---|
| 9465f73, busy machine | 1 | `BREAKDOWN`: a node refused its log as damaged | The audit's "torn tail" was in a file that the log had left. Repair did not exist yet | The audit tears the newest file (681e092) |
| fefe91a | 1 | `UNAVAILABLE`: a move never returned | Shards did not obey moves yet | None needed |
| 1d6ba98, busy machine | 1 | `BREAKDOWN`: an uncaught exception under `failing-sync-all` | **The store.** RocksDB's Java listener throws on a failed flush, so the node never heard from it | It polls for errors (6952d17) |
| 37945af | 47 | `UNAVAILABLE`: a split was refused 279 times | The audit planned it from a status taken while most nodes were down, which had an old map. The refusal was right | It does not plan for a shard that is unavailable (659bad5) |
| The same run | | `UNJUSTIFIED`: a decline that nobody can have caused | A write in doubt had landed, and the run ended before anyone read it. I restarted the cluster and found the write | The checker allows for that (659bad5) |
| b41c8ab | 70 | `BREAKDOWN`: Netty reported a leaked buffer | **The store.** A node that stopped in mid-turn for a flipped byte, and started again in the same process, left its unsent frames unfreed | It frees them (1957395) |
| b41c8ab, with Netty watching every buffer | 70 | The same leak, after 17 faults | A repeat, to test the fix | At 5887b8e the same run passed, with 54 faults |
| 5887b8e | 1004, 1015, 1030, 1036 | `UNAVAILABLE`: a split was refused for a slot that its shard no longer had | **`status`.** It asks for the nodes' reports and then for the map. If a node died or lost its disk in between, it could show the founding map as healthy. That may have been the cause under seed 47 too | Such a node counts as silent (9bdab33) |

None of them lost data or gave a client a wrong answer.

## Other runs that passed

| Commit | Seeds | Faults asked for | Seconds | Faults | Changes | Operations |
|---|---|---|---|---|---|---|
| 9465f73, busy machine | 1 | 16 kinds | 125 | 17 | 0 | 195,106 |
| eeffa41 | 1 | `pause`, with more load than the machine could serve: stalls of 30 s | 72 | 5 | 0 | 167,682 |
| 7b56043, five machines | 100 | 7 power losses of all four servers, 6 of one, 1 clock jump | 286 | 14 | 0 | 741,254 |
| 1d6ba98 | 20, 21 | Splits and moves | 283 | 40 | 0 | 520,508 |
| 1d6ba98 | 22, 23, 24 | Processes, links and slow disks | 403 | 63 | 77 | 801,687 |
| 1d6ba98 | 25, 26, 27, 28, 29 | Damaged disks | 905 | 65 | 65 | 1,638,643 |
| 1d6ba98 | 30, 31 | All those | 430 | 48 | 64 | 874,721 |
| 37945af | 1, 41, 42, 43, 44, 45, 46 | All | 2,115 | 266 | 291 | 4,903,070 |
| 37945af | 48, 49 | Slow, full and failing disks | 412 | 91 | 76 | 735,803 |
| 37945af | 50, 51 | Splits and moves, killed half-way | 616 | 57 | 0 | 1,393,684 |
| 659bad5, five machines each | 200, 201, 202 | Each: 3 power losses of all four servers, 6 of one, 10 clock jumps; and 7 delays, not counted | 1,637 | 57 | 502 | 3,809,216 |
| b41c8ab | 4 | Twenty splits and moves. Worst stalls: 394 ms for a split, 1,457 ms for a move | 190 | 20 | 0 | 465,945 |
| b41c8ab | 63, 64, 65, 66, 67, 68, 69, 71 | All | 1,791 | 226 | 201 | 4,777,114 |
| b41c8ab, busy machine | 1 | Full and failing disks, with Netty watching every buffer | 68 | 11 | 0 | 48,317 |
| 1957395, busy machine | 1 | The same | 97 | 15 | 0 | 65,329 |
| 1957395, busy machine | 1 | All, as `PromisesTest`. Its counts were not kept | | 27 | | |
| 5887b8e | 70 | Flipped tables and failing syncs, with Netty watching | 417 | 54 | 0 | 896,494 |
| 9bdab33 | 70, 70 | The same | 815 | 111 | 0 | 1,853,451 |

## Runs with planted bugs

| Commit | Bug | Faults | Result |
|---|---|---|---|
| 7b56043 | `log-is-never-synced` | Real power losses, on five machines | Eight kinds of violation |
| 7b56043 | The same | 1 `failing-sync-all` | `UNSYNCED_WRITE` |
| 7b56043 | `old-disk-counts-at-once` | 1 `older-folder` | `BREAKDOWN` |
| eeffa41 | The same | 1 `erased-folder` | `FORKED_LIST`, `CYCLE`, `WRONG_MONEY` and more |
| 7b56043 | `new-leader-drops-its-part` | 3 `kill` | `CYCLE`, `WRONG_MONEY`, `WRONG_LEDGER` and more |
| 7b56043 | `silence-counts-as-no` | 3 `pause` | `UNSTEADY_ID`, `CYCLE`, `WRONG_MONEY` and more |
| 7b56043 to fefe91a | A leader that reads without confirming, but after its own writes | 7 runs: 6 cuts, 8 pauses, 9 of a special fault | **Missed.** One of the runs also failed because a client had been given a stopped node's port |
| fefe91a | `deposed-leader-answers-reads` | 3 `pause`; 3 of the special fault; 3 `cut-off` | `CYCLE`; `CYCLE`; **missed** |
| 659bad5 | 36 bugs written for the checker | See [audit.md](audit.md#how-much-it-misses) | 11 caught, **25 missed** |
| b41c8ab | `new-keys-are-not-counted`, `scan-runs-past-the-split` | 12 `split` each | **Missed** |
| 5887b8e, 9bdab33, and once as `PlantedBugsTest` | The five of [promises.md](../docs/promises.md) | Up to 8 of one kind each | All caught, all three times |

## After the work on speed

Every run of [the third look](promises-check.md#a-third-look-after-the-work-on-speed). The clusters of four 4-core machines were founded with loaded keys, and a second client loaded them too; its operations are not counted here.

| Commit | Seed | Where | Saves every | Ledger's rate | Seconds | Faults | Changes | Operations | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| 77c1ff1 | 30995 | 4 + 1 nodes, busy machine | 500 | 200 | 264 | 27, of all 26 kinds | 36 | 318,176 | pass |
| 77c1ff1 | 501 | Four machines | 2,000 | 1,000 | 489 | 22 power losses, 9 of them of all | 104 | 1,845,828 | pass |
| 77c1ff1, **not syncing** | 502 | Four machines | 2,000 | 1,000 | 135 | 2 power losses of all | 7 | 58,846 | `UNAVAILABLE`, as it should be |
| 7424678 | 503 | Four machines | 20,000 | 3,000 | 495 | 6 power losses, 4 of them of all; 11 clock jumps; 2 pauses of 18 s | 114 | 2,360,081 | pass |
| 7424678 | 505 | 4 + 1 nodes, 32 shards | 20,000 | 3,000 | 340 | 35, of the 20 kinds that need no packet filter | 44 | 1,878,439 | pass |
| e72caaa | 504 | Four machines | 300 | 3,000 | 362 | 16 power losses, 11 of them of all | 61 | 1,506,832 | pass |
| **e72caaa** | 21213 | 4 + 1 nodes, 12 cores | 500 | 200 | 213 | 27, of all 26 kinds | 41 | 421,791 | pass |

The passes have 44 real power losses, 24 of them of all replicas, and 8.3 million operations: about a tenth of the earlier campaign. The code of 7424678 and e72caaa is the same.

**Stalls are long when a majority restarts.** A kill of all nodes cost 9 to 15 s, of which the [rehearsal](failover.md) is 4. Under seed 505, which had 8 cores for five nodes and the load, the worst were 23 s, and one
kill of a single node cost 6.3 s. There the next fault may strike before the last has healed; I did not look into that one.
