# The coordinator: one timer, leaders that name themselves, and when to say "in doubt"

A coordinator keeps nothing durable and decides nothing: an attempt is committed when every shard has logged a yes. What
is left to design is pace, routing, and telling the client the truth when a shard is silent. Figures are from a 32-core
machine that other work kept at a load of about 50.

## Three layers

A command becomes an `Errand` (what it means: a decline must be put on record, a flush is scans and deletes). An errand asks
`Question`s, and each try at one is a `Round`. `Jobs` alone knows about time, retries and giving up. So the rule that
makes a request take effect at most once is in one place: a new round starts only when the last has ended or cannot write.

## Which operation was false?

A `MULTI` needs the *first* false operation, at one point of the serial order. With parallel prepares, shard B's decline
and shard A's yes are true at different times.

| Option | Cost |
|---|---|
| Report any false operation | None, but `MSETNX` inside `MULTI` guards a guess, and a wrong guess could surface as `EXECABORT` |
| After a decline, read the keys in a second attempt and evaluate in the coordinator | A round and the values, for each decline. This was the first plan |
| **A decline holds its keys like a yes, until all votes are in** | A declined attempt holds keys for one round |

The last won, and made the store's model deterministic: one call of `Meaning.run`. Answering at the first decline, when
planted, is found in 13 random runs.

## One tick instead of a timer for each transaction

All waits are counted in ticks of one 10 ms timer, which runs only while something is open. A transaction that ends in
time touches no timer, and a search has one timer to place for each coordinator. The price is a walk over the open jobs
each tick, at most 8,192. A three-shard transfer costs **3.3 µs of CPU and 3.1 KB of garbage** in the coordinator
alone (256 shards, 200 open, fingerprint included, no network; four rounds of a million after warm-up gave 3.2 to 3.4).
That is 13% of one core at 40,000 a second, so nothing here was tuned further.

## Finding a leader

After 30 ms of silence, or a denial, the coordinator asks all three replicas who leads, and **believes only one that names
itself**. Following hints would save a round trip, but just after a kill every follower still names the dead node, and
each change of mind resends every waiting request. While it searches, new attempts for that shard are parked, not sent,
or they would hold hot keys on healthy shards. After 2 s they are refused. A leader that answers a probe is not asked again
for 100 ms, and resends double their gap: a request that waits a second costs 4 resends and 10 rounds of probes.

It takes no suspicions from the runtime, since the 30 ms pass while the shard is electing anyway.

The longest wait of one client sending cross-shard `TXN`s back to back (3 nodes and a coordinator, 16 shards):

| Fault at the node that leads one of its shards | Three trials |
|---|---|
| none | 35 ms (one trial) |
| `kill -9` | 105, 93, 87 ms |
| `kill -STOP` | 269, 283, 270 ms |

All 7,998 transactions were answered `COMMITTED`, and the counter ended at 7,998. This is one client, not the ledger at rate.

## In doubt only when it must be

At 4 s a request is withdrawn, which asks the silent shards to log a no. It is `INDOUBT` only if a further second passes, it
writes, and no shard has said no or declined. Everything else is `TRYAGAIN`. `TXN.STATUS` never says `PENDING`: the client
is answered before the id's shard learns the decision, so `PENDING` could follow `COMMITTED`. It waits instead.

A resend is the same id with the same operations. `UNTIL` is left out of the fingerprint, so a client that recomputes its
deadline gets its outcome, not `IDREUSED`.

## Known weaknesses

- A coordinator whose clock is minutes behind, and that has been idle, can answer its first write `INDOUBT`: "forgotten" does
  not tell a new attempt from a duplicate of an old one. ([Since fixed](stale-stamps.md).)
- The 8 MiB cap on values read holds in sum only for requests that write nothing. One that writes is capped for each shard,
  because its yes votes commit it.
- `DBSIZE` and `FLUSHALL` visit shards one at a time.
- A coordinator takes a new map when it is sent one, and does not fetch it.
