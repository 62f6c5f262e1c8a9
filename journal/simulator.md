# One simulator of whole nodes

## The problem

The checker has no clock, and its pieces are small. Real processes have everything, but a scene takes minutes and never repeats. Between them stood three half-simulators:
`testing/steps` had real disks and no faults, the proof's load tests had stand-ins for the logs, and a study of scale had one-core nodes and no crashes.

## Choices

| Question | Chosen | And not |
|---|---|---|
| What runs | The machines of `NodeWiring`, on a `Context` of the simulator's | The runtime's own loops on a virtual clock. They are Netty's, with threads and sockets throughout |
| Time | One queue of events | Ticks of 50 or 200 µs, as two of the three had. 768 idle nodes then cost as much as busy ones, and a pause has to be rounded |
| A core | Work in the order it comes | Equal shares for the network and the process, as in the study. It needs a tick |
| Pacing | The runtime's `RoundTimer` | A copy of its formula |
| A disk | A map, and a list that undoes the unsynced writes | Two maps, of which the durable one doubles the memory |
| Billions of accounts | One shared map of founding rows, filled as accounts are drawn | Loading them. Such rows are in no scan, so a scene about a scan must write its own |
| Monitors | Six of the checks' own, and the ledger's books | `ExactlyOnceMonitor`, `FreshReadMonitor` and `NoLostWriteMonitor`, which go through the whole past at each event |
| The host of a node's identity | A stand-in of 80 lines | `IdentityWiring`, which reads real clocks and files. The two must be kept alike by hand |

`steps` used to wait for RocksDB's own threads, so its counts varied by 3%. It now asks for the sync and times it virtually.

## What a core costs

`SHARED` has the costs that were measured on 13 one-core machines: 32 µs for a packet on a full core, and about 110 µs on a quiet one, which the wake-up explains.
[The run on 768 machines](where-the-time-goes.md) showed that to be far too kind. `CROWDED` was fitted once to its table of what the machines did, and not tuned on its waits: a packet costs 80 µs, and a full core loses 31% of its time to its host.

768 nodes, 256 shards, Zipf 0.99, 128 connections to followers. One run each.

| | Offered | Committed | Median, ms | Resends for each | Messages for each |
|---|---|---|---|---|---|
| The study's simulation | 20,000 | 19,594 | 11 | 0.03 | 21.2 |
| `SHARED`, links of 0.5 ms, for 1 s | 20,000 | 19,751 | 11 | 0.00 | 18.8 |
| `CROWDED`, links of 1 ms, for 2 s | 10,000 | 4,233 | 944 | 31 for a commit | 149 |
| Real machines, for 30 s | 10,000 | 8,654 | 1,096 | 33 for a request | |

So `CROWDED` collapses into resends at a rate at which the real cluster did. It is one point, and the simulated waits are only those of the requests that were answered in the window.
The two runs took 75 s and 215 s on a busy machine, most of the second in the audit. That is why the figures are now printed before it.

## Faults

Forty seeds with every kind of fault and 1% of drift, on five nodes and three witnesses, found no broken promise. A run of 26 virtual seconds takes about 3 s.
The first scene in which all nodes lost power never ended. That was right: the simulator had no witness yet, and such a cluster waits for `resume`.

## Left out

The proof's load tests keep their own virtual cluster. Their limits belong to its costs and its stand-ins, so to move them is to replace them.
The hand-written contexts of single machines' tests stay too: their modules come before the simulator's in the build. Its core would first have to be a module of its own.
