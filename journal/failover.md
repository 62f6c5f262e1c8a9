# What a fault costs clients

`bench --fault` measures a stall as the longest wait from one fault to the next, the victim's return included. The first runs showed that the
election was the smallest part of it.

The machine was too crowded to time anything finer (load 60 to 100 on 32 cores), so most figures here are from **virtual time**: the real
coordinators, participants, tables and replicas of 12 nodes and 256 shards, at 40,000 transfers a second, with the benchmark's clients. A step costs 4 µs and
each end of a message 3, which keeps the event loops 61% busy. Each figure is one run with one seed, in a throw-away harness that no commit has. They
compare designs; they are not the store's speed.

| After a killed leader's sockets close | ms |
|---|---|
| A follower is elected | 4 |
| Coordinators have found it | 7 |
| It holds its locks again | 8 |
| The longest wait, with 20 ms for the sockets to close | 80 |

## How soon to suspect

A closed socket is suspected at once. Silence is the trade-off: a ping goes out after 25 to 50 ms of it, and is then waited for. Real processes, 3 nodes and 12 shards,
all designs side by side on the crowded cores, which supplied the jitter. Elections are counted over 120 s, one run each; stalls are five pauses at 300 transfers a second.

| Wait for the ping | Needless elections at 300/s | at 1,200/s (and the p99) | Stalls, ms |
|---|---|---|---|
| 25 ms | 10 | 31 (355 ms) | 192, 129, 132, 129, 211 |
| 50 ms | 0 | 10 (733 ms) | 293, 291, 477, 194, 177 |
| 100 ms | 0 | not run | 420, 334, 273, 253, 199 |
| 200 ms, as it was | 0 | 0 (262 ms) | 759, 429, 393, 359, 341 |
| **50 ms, or twice a peer's recent lateness, up to 300** | 0 | 1 (321 ms) | 575, 222, 192, 166, 171 |

After the first column I was about to keep the plain 50 ms; the heavier run changed that. The fixed wait is commit 2dbc728. The price of `Patience` is its first stall: a node
that has just started, or just hiccuped, is given up to 300 ms, and needs 30 s of promptness to be back at 50.

A long wait costs more than its length, because clients resend after 100 ms. In virtual time, 275 ms of silence made a stall of 666 ms, with refusals, and 100 ms made one of 324 ms, with none.
Before [the gate](overload.md) and [hot reads](hot-keys.md) were rebuilt, the cluster recovered from neither.

## The return was worse than the fault

| What happened | Cure | Before | After |
|---|---|---|---|
| Full windows for 64 logs were queued ahead of the node's clients | One burst at a time, sized by the log's growth (`Stride`) | over 900 ms and still behind, at 25,000/s | 233 ms |
| A woken leader answered old probes, and coordinators went back to it | A new leader is believed only during a search | 210 ms | 101 ms |
| After a cut, some parts of an attempt were resent and others waited out their back-off, so hot keys were held | A leader that was sought for 100 ms is sent everything again | 252 ms | 107 ms |
| A cut-off node refused some requests, so clients took it for alive, and sat on the rest | It refuses every `TXN` once most shards are sought in vain | p99 104 ms until the cut ended | for 100 ms |
| A new process is cold | It rehearses for 4 s on a scratch cluster before it opens its door | 63 and 32 ms of event-loop CPU for the first transfer; 415 and 205 for the next 200 | 5 and 6; 96 and 63 |

The last row is from real processes, two starts each. Only a node that has been busy rehearses, since the others would just start later; it costs 50 MiB. For the fourth row I first guessed
that requests were queueing at one shard while another was known to be down. Refusing those changed nothing.

Two changes were not measured: leads go back over five seconds and not all at one beat, and an unanswered dial is repeated after 350 ms and not a second.

## On a quiet machine

12 nodes and 256 shards at 18,000 transfers a second, where the ordinary p99 was already about 45 ms. One fault of each kind, on commit e80b121, before the second to fourth cures:

| Fault | Stall | Until the victim's return, or the change's end | p99 back after |
|---|---|---|---|
| Leader killed | 702 ms | 327 ms | 12.8 s, and then over in 3 of 8 s |
| Leader paused | 479 ms | | never |
| Split | 192 ms | | 4.5 s |
| Move | 339 ms | 218 ms | 2 s |

So a real kill costs four times what virtual time says, and the restarted process twice that again. I did not find out where that time goes. Neither the time that a large process
takes to close its sockets, nor failover's own code being cold, is in the simulation.

**What remains.** When a paused or cut-off node comes back, about 100 ms of its share of requests still wait 100 ms, which can put that second's p99 over the limit.
The rehearsal adds 4 s to the outage when every node restarts. In one audit with all kinds of fault, which passed, a plain kill beside moves and splits cost 3.6 s, and I did not find out why.
A follower that was away for longer than its leader's log is kept needs a copy, which is not paced in this way.
