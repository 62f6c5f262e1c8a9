# B94: shards went on reading large values for clients that had gone

**How it showed.** For 20 s, 400 clients pipelined reads and comparisons of values of 1 MiB at one node, and then left. An `MGET` of such values was next answered 11 s later, in one run on a busy machine.
An independent review found it. It was in part a cost of the fixes for [B41](bug-41-node-memory.md), without which such load kills the node.

**Cause.** `Bodies` queued work by count, up to 8,192 requests on each shard, and each may load megabytes. A coordinator gives a request up after 4 s, but says nothing to the shard
about a read of one shard. Work that was called off was still fetched if it was in that queue already, and so was each copy of a read that had been sent again.

**Fix.** Nothing is fetched for a request that has been called off, or answered through a copy. One that has queued for 2 s, half of a coordinator's patience, is refused as busy.
The queue is bounded by time and not by bytes, since how many bytes are too many depends on the disk and on the node's other shards.

**Tests.** `LargeValuesTest.aBacklogOfLargeReadsIsRefusedWithinSecondsAndKeepsNobodyOut` and `nothingIsFetchedForAnAttemptThatWasCalledOff`. Both fail without the fix.
In one run of the script, the `MGET` was answered 1 s after the readers had gone.

**Cost.** A request that would have been served after 2 to 4 s in that queue now gets `-TRYAGAIN`.

**What failed.** Ending a thread's turn after 8 MiB of answers raised the wait to 46 s.

**Review.** An independent review ran the script twice. With four cores to itself, the `MGET` was answered at once. While a checker kept the same cores busy it took 16 s, and the script reported the bug.
The likely cause is that the 2 s are counted in 80 patrols, which come later on a node that is short of processor time. That was not confirmed, and is not changed.
