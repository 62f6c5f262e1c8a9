# B127: large reads stall a node with one thread long after their clients have gone

This bug is open. An independent review found it, after the fix of [B94](bug-94-abandoned-large-reads.md).

**How it shows.** For 15 s, 400 clients pipeline reads of values of 1 MiB at a node with one thread and 96 shards, and then leave. An `MGET` got no reply in the next 16 s. Under a like load one was next
answered after 44 and 52 s. We saw no wrong answer and no crash, but `docs/wire.md` allows only a delay of a few seconds. In one run at faa236d the wait was 7 s, so it may be a cost of a later fix.

**Cause.** It is not known. The request got no reply at all, so it probably waited to be read, and not in the queue that B94's fix bounds.

**What to try.** See whether the time goes to requests of clients that have closed. Those still run since [B50's fix](bug-50-half-close.md), until a reply cannot be written.

**Test.** `known-issues/run B127`, which is expected to fail. It allows 15 s, so a fast machine may pass it.
