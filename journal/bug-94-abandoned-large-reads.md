# B94: shards go on reading large values for clients that have gone

This bug is open. An independent review found it.

**How it shows.** For 20 s, 400 clients pipeline reads and comparisons of values of 1 MiB at one node, and then leave. An `MGET` of such values was next answered 11 s later, in one run on a busy machine.
We saw no wrong answer, but `docs/wire.md` allows only a delay of a few seconds. It is in part a cost of the fixes for [B41](bug-41-node-memory.md), without which such load kills the node:
the wait was 0 s at faa236d, and 1 and 5 s before answers between threads were counted.

**Cause,** from reading the code. `Bodies` queues work by count, up to 8,192 requests on each shard, and each may load megabytes. A coordinator gives a request up after 4 s, but says nothing to the shard
about a read of one shard. Work that is called off is still fetched if it is in that queue already. New work waits behind all of that, and is given up in its turn.

**What to try.** Bound that queue by the bytes that its work will load, and skip what has been called off. Neither was tried. Ending a thread's turn after 8 MiB of answers raised the wait to 46 s.

**Test.** `known-issues/run B94`, which is expected to fail. It allows 5 s, so a fast machine may pass it.
