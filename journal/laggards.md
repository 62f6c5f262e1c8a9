# Followers that lag

**Problem.** Three things had no useful bound. All runs below were made once, on a machine with a load of 50 to 60.

## What a leader keeps

A replica kept 64 MiB for a dead follower and 1 GiB for a slow one. But a node has dozens of replicas, all waiting for the same follower, and each kept entry has a place in the
shared log's index, on the heap. The limits are now shares of one budget for the node, which is the size of its heap. Three nodes, 32 shards, a heap of 512 MiB, one node
killed, and four rounds of 100,000 writes of 4,000 bytes:

| The log's files after each round, in MB | 1 | 2 | 3 | 4 | The dead node is back in |
|---|---|---|---|---|---|
| A limit for each replica (before ccfcc25) | 804 | 1,594 | 2,356 | 3,129 | 12 s, by 32 copies |
| A share of the node's | 773 | 483 | 659 | 478 | 9 s, by 32 copies |

The share has since come to [follow splits](bug-43-laggard-runs-out-of-heap.md), and a busy shard [may borrow](bug-48-busy-shard-is-never-repaired.md). A copy that takes longer than the budget lasts starts again, and if that is true
of all a node's copies at once, none ends. Letting copies take turns would cure it, and needs a machine for the node that the table's checks would have to include.

## When a follower counts as dead

An independent review found that one suspicion, which takes 50 to 300 ms, switched a leader to the smaller limit, and that the same step cut the log. A follower that was copying then finished behind the
log's base, and began again. In the review's run, a shard of 15.6 million keys under 3.5 MiB/s of writes was repaired in 30 s when undisturbed. When the copier was paused for 0.4 s every 10 s, it was not repaired after 105 s and three whole copies.

Suspicion has to be quick, because elections wait for it, and a false one costs little there. Cutting the log cannot be undone. So the leader now keeps the larger limit until a follower has been unreachable for 20 more heartbeats, which is 10 s.
That is longer than the 5 s after which a copier gives up by itself. Using the larger limit for all would have been simpler, but would keep four times as much or more for a dead node. With the same pauses,
the repair now took one copy in each of two runs, and 30 and 36 s.

The checker missed this because it breaks no promise: once faults stop, the next copy succeeds. Most checks also keep nothing for any follower. The audit's shards are small, and it does not count copies.
`replication.safety.short-silence` now demands that no follower needs a snapshot in a run with fewer heartbeats than the grace period. It found the old behaviour in 67 runs, and the trace is `suspicion-cuts-the-log`.
`CatchUpTest` pauses a real follower for 5 s, and fails without the grace period.

## How fast a copy goes

Each copier asks for one chunk at a time, so a node under repair has as many in flight as it has replicas, and a client's request queues behind them on the source's event loop.
A fixed pause between chunks would have to suit 64 copies, and would then starve a single move. So the chunks share 512 KiB instead. One node of three was erased under 500
transfers a second, with 3 million accounts in 32 shards; the waits are over 35 s that include the kill:

| Chunk | Repaired in | Copier's CPU | p99 | p99.9 | Longest |
|---|---|---|---|---|---|
| 128 KiB | 8.7 s | 12 s | 21 ms | 156 ms | 186 ms |
| 16 KiB | 9.5 s | 14 s | 15 ms | 27 ms | 41 ms |

Both audits passed, with one copy for each shard. The two builds were some commits apart, and the table's files differed in size (176 and 92 MB), so this is a hint and no more.

## A table that is slower than its log

Such a follower acknowledged entries for ever, and its log grew for ever. Now it treats an append as empty while too many commands wait for its client. To the leader that is a
lost message, so nothing new is said: it tries again at each beat, and in the end sends a snapshot. If both followers are that slow, commits wait for them.

**The first version deadlocked, and the checker said so** (`replication.progress.slow-client`, after 3,000 runs: no calm run finished). A follower was waiting for a copy, and so
refused entries. Its source was a leader that had restarted, and could apply nothing until its opening entry committed, which needed that follower. Now only a follower whose
client can drain by itself refuses. This has been checked, but not seen on a cluster: we have no way to slow one node's table alone.

## A leader in mid-copy

The best log can sit beside a lost table, and that leader served nobody until its copy ended. It now hands over at its next beat, to any trusted member that has its whole log.
