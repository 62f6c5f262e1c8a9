# The first write after a silence

**Problem.** An attempt's stamp is its coordinator's clock, or the highest seal that the coordinator has heard of. Shards seal and [forget](forgetting.md) up to the
highest stamp that they have seen. An independent review let a node that was a year ahead take one `SET`. From then on the seals rose a year ahead of every
clock, and only busy coordinators kept up. An idle one wrote under a forgotten stamp, which looks like a late copy of an old attempt, and had to answer `-INDOUBT`.
In our run of that script, four of six writes from nodes that had been idle for 30 s did.

Only the last option was built.

| Option | |
|---|---|
| A shard refuses stamps far above its own clock | The fast node may lead that shard. It does not help a coordinator whose clock is behind |
| A shard seals only up to the time on most of its clocks | Forgetting would depend on clocks, and a fast node's votes would stay for a year |
| The coordinator keeps its offset from the seals | A node that has just started, or was idle during the jump, has none |
| Retry after `Forgotten` if the prepare was sent only once | Unsafe: the network may have delivered a copy long before |
| **Check the stamp before the first write after a silence** | It changes only the coordinator, and also cures a clock that is behind |

If a coordinator has heard no vote for more than 2 s, a write first withdraws an attempt that was never sent. The shard answers with its seal if the stamp is
below it. The write then goes out under a stamp that the shards keep for at least another period of 5 s. No safety rests on these times.

**The price** is one more logged round trip for such a write, whatever the clocks do. On three nodes of a busy machine, a `SET` after 4 s of silence took 3.7 ms before
and 8.0 ms after (medians of nine). Reads, and coordinators that write at least every 2 s, pay nothing. A request that only asks for the seal would save the
log write, and can come with the next change to the participant. The seals themselves stay ahead, so busy coordinators have an attempt refused and retried about once a period.

## Why the checker and the audit had missed it

The store's model may answer `InDoubt` at any time, and the clients of the progress checks send again, so no check minded. `store.idle-coordinator` has
one clock a year ahead, and demands that a write is in doubt only if votes were forgotten while it was open. It found the defect in the old code after 33,308
states. With the fix its exhaustive search ran out of memory after 108 million states, so it is sampled.

The audit excuses `-INDOUBT`, and keeps every node busy. The [journal](coordinator.md) knew the symptom for a clock that is behind, but not that one fast clock puts
all the others behind for good.
