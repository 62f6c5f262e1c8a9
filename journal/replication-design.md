# How the log is put together

None of these choices was raced against its alternative on a cluster. They are argued from the load: hundreds of shards on a
node, most of them nearly idle, over one shared write-ahead log.

## What the client sees

The contract hides terms and indexes. Positions count only commands, and a reign is a local count, so the model needs no hidden
counters and few model states explain a run.

The first draft answered `Fetch` with `Saved`. A routine `Saved` can cross a `Fetch`, and a second `Fetch` can cross the answer
to the first. Now `Fetch` closes the stream and exactly one `Open` reopens it, as at a start, and there is no race to reason
about. A client whose source is dead opens where it was, and is told again.

The model needed one thing that we had not foreseen: **a reign can be over before it is announced**. A leader's first entry may
commit on acknowledgements that arrive after its successor has committed much more. So `Lead` proves nothing.

The first version had no flow control towards the client. A follower that returned after a long absence would have moved its whole
backlog from disk into the table's queue. Pacing by `Saved` would have allowed 32 MiB a shard, since the table flushes that
rarely. The client now sends `Taken` every 256 commands, and a follower stays within 1,024 of it. A [limit in bytes](byte-budgets.md) came later.

## One kind of bookkeeping entry

A `Mark` holds the index, term, position and members. It opens each term, changes the members, clears a suspect, and stands for
the forgotten prefix. Every term starts with one, so a small map of marks gives the term, position and members at any index.
Commands carry no header, memory holds only the uncommitted ones, and recovery reads no command at all. "Change members only when
the last mark has committed" also covers the known bug of changing them before committing in one's own term.

Members change by joint consensus, since a move replaces a member and a path through four has other quorums than three. Learners
are not in the log: the leader streams to them until they keep up, and a new leader is simply asked again.

## Messages

- An entry costs one message to each follower and one answer, at most ([and mostly to just one](understudy.md)); proposals that wait together share them. The commit index
  rides on the next append or heartbeat, so an idle follower applies up to 500 ms late. Followers serve nothing, so nobody waits.
- The client's id to confirm is itself the round that followers echo. An append with a new round is answered at once, so a read
  does not wait for a sync.
- Nothing is resent on a timer. A loss shows when the next append or heartbeat is rejected.
- An idle shard sends four messages every 500 ms.

## Elections

Failover rests on suspicion of a node, and the timers are a backstop of 2 to 3 s. Both followers suspect a dead leader in the same
millisecond, and a random delay would throw that away. So pre-votes break ties by log and then by the order of the members, and a
replica that is polled by a worse one polls back. The same order makes the first member win at founding, however the nodes' starts
are staggered, and it is handed the lead back after it has kept up for ten heartbeats.

## Forgetting

A fixed tail of entries is either too short for a follower that restarts or too long for 768 healthy replicas. The leader tells
followers what nobody needs, and waits for a laggard up to about 64 MiB if it is silent and 1 GiB if it answers. Those sizes were
estimated from a running average of the entries, until [that proved far off](bug-43-laggard-runs-out-of-heap.md).

## Known weaknesses

- Two others, a slow follower's endless log and a leader in mid-copy, have since been cured: see [laggards.md](laggards.md).
- A removed replica that has not heard so polls until its node stops it. It disturbs nobody.
- Replicas that were removed must not be created again empty under the same name while one with the old members on its disk can
  still start: together they could be "everyone".
