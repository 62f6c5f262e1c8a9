# A load generator that cannot flatter the service

**Problem.** The benchmark's number is a rate held within latency limits, and audited. A generator can spoil it in both directions:
by waiting for the service (and so hiding its stalls), or by being the bottleneck itself. All figures here are from a 32-core
machine that was also running model checks, so they compare options and say nothing about speed.

## Decisions

**A transfer is a function of the seed and its number.** Ten minutes at 200,000 a second are 120 million transfers. Kept as objects
they would fill many gigabytes and the generator's own collector pauses would be charged to the service. So a run keeps two bits for
each (committed, declined), and the audit works every transfer out again. Zipf is drawn by rejection-inversion for the same reason:
a table for 100 million accounts would be 800 MB of cache misses.

**The audit resends what nobody heard, and never what somebody did.** `TXN.STATUS` is not enough for an unanswered transfer: it may
say `UNKNOWN` while a copy is still on its way. Sending it again makes the outcome final. Sending an *answered* one again would
repair the very loss that the audit is there to find.

**Accounts are loaded with `TXN`, not `MSET`.** An `MSET` answered `-INDOUBT` may land later, on top of the first transfers, and fail
an audit through no fault of the service.

**Both accounts are drawn again** if they share a shard. Keeping the payer and redrawing the payee is the obvious way, but then hot
accounts pay more often than they are paid, sit at zero, and decline.

**Reads are not pipelined.** The first version pipelined them, on connections of their own. That was a wrong guess: it looked
harmless, and no run with a backlog recovered from it.

| 3 nodes, 16 shards, 3,000 transfers/s offered to cold JVMs; one run each | Unanswered of about 18,700 | p50 |
|---|---|---|
| Up to 256 reads in each pipeline | 2,937 | 5.5 s |
| One read on each connection, from a pool | 0 | 3.0 s |
| The same, run again on the warm JVMs | 0 | 13 ms |

A connection's commands take effect in order, so the front door ran a pipeline of `GET`s as one snapshot across shards. That holds
read locks on all the hot keys at once, which blocks their adds, which lengthens the next pipeline. The benchmark's reads are
independent of each other, so the generator should not ask for an order between them. A read that finds no idle connection waits in
the generator, and that wait counts.

**The rate climbs through the warm-up.** The table's second row is what full load does to JVMs that are still interpreting. The
warm-up is audited, and can be set to 0.

**A node that has been silent for 100 ms is passed over.** Otherwise one request in twelve would go to a paused node for as long as
it was paused, and the p99 would measure the client's stubbornness. The requests already sent there still pay their 100 ms.

## How we know that the audit bites

`LedgerTest` runs it over the wire against a small bank with one defect each: a lost credit, a lost transfer, one applied twice, a
lost or garbled entry, a decline that moved money or left an entry, an ignored floor, and forgotten ids. All nine are caught.
[cluster-tests.md](cluster-tests.md) has the same for bugs planted in the real store.
