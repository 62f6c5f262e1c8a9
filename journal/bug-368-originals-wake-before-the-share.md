# B368: replaced originals that wake while the share is away serve old data

**Found by** an independent test of the fix of [B339](bug-339-originals-take-the-shard-back.md).

**How it shows.** Two of a shard's nodes are frozen. Their clones confirm a write, and are shut down. The originals wake during 8 s in which the share is away. A read gets the old value, and the only replica with the write then loses its log. In one run of two, all was healthy afterwards, on the old data.

**Cause.** Three guards each had their own idea of a process that may have been replaced. Peers gave a paused process a lease, though they showed only that there had been no recovery. And its logs talked after any try of the witness, even one that had failed or was merely slow.

**Fix.** `ProcessFence` has [the one rule](../docs/old-disks.md#leases), and all three guards ask it. After a pause of 3 s a process is in doubt, and silent, until a read of the witness that began later has ended.
Originals that were cut off, and never paused, have the same hole. So each node stores the starts that it sees in the witness, and its hello tells a peer of that peer's latest. A later one than its own puts a process in doubt too, before any message passes.

| Option | Verdict |
|---|---|
| Peers prolong a lease, but never restore one | Sound, and needs no hello. But one restart during an outage of the share would stop every node until `resume` |
| Only the hellos | It misses a whole site that was frozen and cloned, since no peer has seen the clones |
| Only the pause | It misses originals that were cut off |
| A peer's report makes a process replaced | A folder from a copy of the cluster could then stop live nodes for good. The witness can refute a doubt |

**Cost.** A node that is paused for 3 s while it cannot reach the share serves nothing until the share is back, or `resume` is run. If most of a shard's nodes are, the shard waits.
A hello has 8 more bytes, from version 2. Each start of a node makes every other send its hellos again, and write one small file.

**What is left.** See [B237](bug-237-replaced-majority.md). That also says how the hellos came to version 1.

**Tests.** The checks `lease.unseen-clone` and `lease.seen-clone`, with the planted bugs `peers-vouch-for-a-paused-process` and `reported-start-is-ignored`. `NodeLeaseTest`, and in `LeaseTest`, `nodesThatWakeWithoutTheShareWaitForItOrForResume` and `aPeerTellsOriginalsWithoutTheShareThatTheyWereReplaced`.
