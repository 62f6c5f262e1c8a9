# B94: shards go on reading large values for clients that have gone

This bug is open. An independent review found it.

**How it shows.** For 20 s, 400 clients pipeline reads and comparisons of values of 1 MiB at one node, and then leave. An `MGET` of such values got `-TRYAGAIN` for another 46 s. Under a longer and
mixed load the node was still busy after 90 s. We saw no wrong answer, but `docs/wire.md` allows only a delay of a few seconds.

**Cause,** from reading the code. `Bodies` queues work by count, up to 8,192 requests on each shard, and each may load megabytes. A coordinator gives a request up after 4 s, but says nothing to the shard
about a read of one shard. Work that is called off is still fetched if it is in that queue already. New work waits behind all of that, and is given up in its turn.

**What to try.** Bound that queue by the bytes that its work will load, and skip what has been called off. Nothing was tried.

**Test.** `known-issues/run B94`, which is expected to fail.
