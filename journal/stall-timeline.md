# What starts a bad second

**Problem.** [Three runs of ten minutes](time-on-one-machine.md) at 41,500 transfers a second had a p99 of 191 to 3,217 ms, with 40% of the machine idle. No timeline was kept, so the cause was unknown.

**Slow syncs and stolen time start the stalls, and the cluster makes them far longer.** Runs of two minutes can now keep the limits. [Those of ten minutes do not](#ten-minutes).

## The measurement

A script ran beside `bench --timeline --json`. For each tenth of a second it read each thread's `schedstat`, the stolen time, the device's counters and the nodes' logs of safepoints. It also timed a sync of its own every 20 ms.
An episode begins at a tenth in which over 5% of the requests wait more than 50 ms. The script is in the commit "benchmarks: a timeline of stalls, with settings taken in turn".

The first run was of 142b3eb43, for 270 s on 100 million accounts and a 32-core Zen 3 EPYC, of which the host stole 0.5 cores. Its p99 was 2,415 ms, and its median second's 53.

| At, s | Length, s | Longest wait, ms | What stood out at its start |
|---|---|---|---|
| 0 | 23.3 | No answer | It began in the warm-up, or as that ended. The compilers took 1.5 cores |
| 42.6 | 14.9 | 4,549 | Two stolen cores, and a pause of 24 ms |
| 122.0; 154.1 | 1.7; 4.3 | 633; 2,434 | Nothing |
| 188.3; 222.5; 256.1 | 3.0; 2.1; 2.3 | 1,811; 467; 789 | Syncs of 19 to 33 ms. They are 34 s apart and our writes were steady, which suggests the host's write-back |
| About ninety others | Under 3 | About 150 at most | Often a thread that waited for a core for 35 ms of 100, or stolen time |

So a sync of 20 ms became a wait of 1.8 s. With the admission of e1c0aaf0d and [a larger young generation](young-generation.md), syncs of 25 and 54 ms gave episodes of 0.5 s, and waits of 195 ms at most.
In one run the device took 2 GB/s for a moment, and a sync of 51 ms gave waits of 696 ms. We did not find what wrote that.

## Ten minutes

[Three runs of 6c2fa450d](time-on-one-machine.md) had no stolen time to speak of, and no change of leader. The share of requests over 50 ms, in percent, for each 50 s:

| From, s | 0 | 50 | 100 | 150 | 200 | 250 | 300 | 350 | 400 | 450 | 500 | 550 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Run 1 | 0.1 | 0.1 | 3.5 | 1.0 | 5.8 | 4.0 | 21.6 | 19.7 | 18.7 | 0.0 | 0.1 | 0.2 |
| Run 2 | 0.0 | 6.4 | 0.0 | 0.9 | 3.1 | 10.5 | 32.1 | 20.6 | 3.3 | 4.3 | 0.0 | 1.4 |
| Run 3 | 0.0 | 0.7 | 0.7 | 5.5 | 0.9 | 2.5 | 28.4 | 6.0 | 2.5 | 0.5 | 1.8 | 1.8 |

- **Each of the twelve largest episodes of each run began with a slow sync:** 9 to 115 ms, where the median of the same measure is 2.
- **Many are 31 to 37 s apart.** Run 2 has them at 227, 260, 294, 322, 353, 388, 422 and 460 s. That suggests the host's write-back of our 280 MiB a second, which we cannot see.
- **The worst lie between 300 and 410 s in every run.** Most of those began while merges took 3 to 8 cores, against a median of 1.3, and many while the device discarded 20 to 50 MiB in a tenth of a second, against 9.
  All shards are loaded together and grow alike, so their first large merges probably fall together. Whether merges slow the syncs, or only take the slack that a backlog needs, was not told apart.
- **An episode outlasts its start by far.** Those that began with syncs of 9 to 40 ms lasted up to 18 s, with waits of up to 7 s. Each run had 5 to 8 million resends. We kept only the syncs at an episode's start, so they may have stayed slow during it.

## Settings tried in turn

The host changes from one minute to the next, so whole runs cannot show a gain of a few milliseconds. Instead one cluster changed its setting every 2 or 3 s, forwards and then backwards.
A cell is the median p99 of a tenth of a second, in ms. A column is a cluster, with at most 0.2 cores stolen. A and B are of 142b3eb43, and the rest of e1c0aaf0d. B has the parallel collector. C and D have 100 million accounts, and the rest one million.

| | A | B | C | D | E | CPU of loops and workers | Kept |
|---|---|---|---|---|---|---|---|
| Whole nodes on three cores each | 37 | 35 | 35 | 32 | 39 | | |
| [A loop writes as soon as its workers end](shorter-hops.md) | | | 32 | 26 | 33 | +6 to +10% | Yes |
| Short time slices | 33 | 37 | 33 | 32 | 41 | 0 | No |
| Slices, and only loops and workers pinned | 35 | 31 | 31 | 28 | | −5 to +3% against slices | The pinning |
| Slices, and three nodes share eight cores | 39 | 32 | | | | +7 to +16% against slices | No |
| Slices, and syncs up to 4 ms apart | | | 35 | 32 | | −2 to −4% against slices | No |

**Only loops and workers are pinned now.** That took 2 to 6 ms off in three clusters, and added 2 in one. It was measured only beside the slices, which gain nothing by themselves. The one run without them was spoiled by the host.
No pinning, low priorities for merges and real-time priorities were tried only in spoiled runs.

## Stolen time

Every run with more than two stolen cores on average missed the limits, and all four that we have figures for with more than five collapsed. Even 0.2 to 0.3 came with a p99 of 59 to 65 ms, where the same code had 39 with none. Nothing here cures that.

## Wrong guesses

- That the new admission had ended the long stalls, and that merges play no part. Both came from runs that ended before the large merges began.
- That the earlier write of a loop lost. In whole runs, in turn, it had a p99 of 62, 65 and 74 ms against 65, 59 and 39, and more stolen time in all six steps. We took it out, and put it back when it won within one cluster.
  Those clusters had little stolen time, so it may still be true that its more frequent sleeps suffer more on a busy host.
- That short slices gain 14 ms. That figure came from two steps.
- That wider pinning would help, since threads waited for a core while twelve were idle. The waits fell by a third or more, and the work grew.
