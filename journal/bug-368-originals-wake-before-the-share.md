# B368: replaced originals that wake while the share is away serve old data

**Open.** An independent test of the fix of [B339](bug-339-originals-take-the-shard-back.md) found it.

**How it shows.** Two of a shard's nodes are frozen. Their clones confirm a write, and are shut down. The originals wake during 8 s in which the share is away. A read gets the old value, and the only replica with the write then loses its log. In one run of two, all was healthy afterwards, on the old data.

**Cause, by reading.** `NodeLease.renewByPeers` gives a paused process a lease, though its peers cannot show that it was not replaced. `GenerationWiring.mayExchange` lets its Raft messages through after a try that failed.

**Not yet tried.** After a pause, only the witness or `resume` renews a lease.

**Test.** `known-issues/B368`, which is expected to fail.
