# B281. `SETRANGE`s within the limits killed small nodes, again at each restart

**How it showed.** An independent test sent four `MULTI`s of 256 `SETRANGE`s, 16 on each shard, to nodes with 512 MiB. Two of three died, and died again when they were started with no client.

**Cause.** A leader charged a request for its own bytes. A yes vote promised up to 16 MiB for nothing, and a decision built that at once, on all of a node's shards together. After a restart the logged votes did the same.

**Fix.**

- A yes vote is charged to the shards' pool for what it will write and answer, beyond what is counted already (`PrepareHandler.refusedForItsEffect`). Without room it is refused. That bounds the backlog.
- `ExpansionThrottle` paces the building. A node's leaders have a thirty-second of the heap for values that are built and not yet committed, which also bounds what they send to followers.
  A part of one shard that finds no room is tried again by its coordinator. A decided part cannot be refused, so it keeps its keys and waits, as if its decision were late. Votes that a new leader finds in its table take the same way.

| Other option | Why not |
|---|---|
| One pool, held from the vote to the write | Logged votes have no reservation. Attempts in doubt could fill it, and decided ones would wait for a shard that is out. The throttle's pool drains by itself |
| Count offsets in `Op.bytes` | It changes the limit on requests, and misses an `APPEND` of one byte to a megabyte |

The checker's values are too small to reach either rule, so the tests are simulations.

**Tests.** `ExpansionTest`, with new leaders too.

**Other input that was tried,** on three nodes with 512 MiB that shared four cores, for 4 s each: 300 clients with one `SETRANGE` or `APPEND` each; `SETRANGE` and `GETDEL` of absent keys; one key named 8,000 times in an `MGET`;
130 `GETRANGE`s with a write; 8,000 `MSETNX`s in a `MULTI`; and pipelines of 1,000 `COMMAND` or `INFO`. No node died. But such floods took all of the cores, and a bystander waited up to 2.8 s and had a few requests refused or in doubt.

**Cost.** A transaction whose patched values pass 3/16 of the heap on one node's leaders is refused. A wide one keeps its keys until its turn to be written.

**Not bounded.** A new leader loads the large values that its undecided attempts examine, whatever room it has. That is at most what the former leaders had loaded.
