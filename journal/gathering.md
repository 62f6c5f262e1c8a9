# Who gathers the votes

**Problem.** The node that takes a request coordinates it, so nearly every message of a transfer crosses the network, and copies of an id never meet.
Coordinating beside one of the shards' leaders would save that shard's three messages, and join copies in memory.

| Design | Commit |
|---|---|
| **The node that takes the request.** Kept | |
| The node that leads the id's shard | 9445ec8 |
| The node that leads the hottest shard, by each coordinator's own counts | 7b516f2 |

Both losers forward a `TXN`, join identical ones, and run it at home as well after 100 ms of silence. They were measured, not checked. To run them on real processes, also take
`Store.COORDINATOR` out of `StoreNode`'s local interfaces. I missed that at first, and measured only their fallback.

## In virtual time

The cluster of [draining.md](draining.md), with links of 1 to 1.5 ms and syncs of 2 ms. One seed. Messages are those between nodes, replication apart. They and the CPU are for each transfer.

| | Receiver | Id's leader | Hottest shard's |
|---|---|---|---|
| Ledger, 30,000/s: messages; CPU µs | 8.7; 370 | 7.8; 368 | 7.8; 368 |
| Its p50 / p99, ms | 7.0 / 10 | 9.3 / 12 | 9.3 / 10 |
| Its busiest thread | 62% | 62% | 64% |
| Uniform: messages; CPU; p50 / p99 | 8.7; 383; 7.0 / 14 | 7.8; 382; 9.3 / 14 | 7.8; 382; 9.3 / 14 |
| Hot reads, 15,000/s | 11.9; 456; 5.1 / 9 | 11.0; 454; 5.1 / 12 | 11.0; 455; 5.1 / 10 |
| The hottest leader is gone for 200 ms: longest wait | 373 | 440 | 429 |
| Every thread stops for 300 ms: longest wait; normal after | 659; 1.5 s | 937; 1.5 s | over 1,558; not in 2 s |

## On real processes

Three clusters side by side, each of four nodes and 32 shards, with 0.5 ms added to links and 2 ms to syncs. 600 transfers a second for 8 s, one run each, at a load average of 84.
Every audit passed. Transfers' p50 / p99 in ms, and CPU µs for each commit, which at this rate is mostly idling:

| `--traffic` | Receiver | Id's leader | Hottest shard's |
|---|---|---|---|
| the ledger | 32 / 547; 4,142 | 30 / 103; 4,003 | 24 / 69; 3,817 |
| uniform | 23 / 91; 3,291 | 23 / 71; 3,262 | 28 / 94; 3,320 |
| one-key | 35 / 128; 2,882 | 24 / 110; 2,794 | 29 / 133; 2,868 |
| hot-reads | 41 / 211; 2,992 | 50 / 170; 3,014 | 55 / 230; 2,946 |
| wide | 23 / 75; 3,072 | 24 / 75; 2,797 | 28 / 75; 2,974 |

These cannot settle it. The id's leader is a little ahead in most rows, but the receiver's ledger had been 16 / 48 three minutes earlier. A run on a quiet machine is still owed.

## Why the receiver

- I expected to save a third of the messages. Forwarding adds two for the three that it saves, so it is a tenth, and messages are a tenth of the CPU. Every transfer pays a round trip for that.
- Joining helps less than I thought. It joins only copies whose twin is still under way, and most copies are of transfers that are done, whose replies wait behind a slow one.
- The hottest shard's thread is what limits a drain, and the last design gives its node more to do.
- A forwarded request can be repeated or delayed by the link. So no refusal could be `TRYAGAIN`, and one delayed beyond the retention time could run twice.

Exchanging votes between the shards was not built. For three shards it takes twelve messages where this takes nine, and it would release keys one hop sooner.
