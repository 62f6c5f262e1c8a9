# Budgets in bytes for replay, unsaved commands and copies

**Problem.** An independent review showed that a node could run out of heap at every start. A replica handed its table up to 1,024 committed commands at a time,
whatever their size, and the event loop ran that step for all of a node's replicas before any table took a command. Nothing was saved before the crash, so the next start
did the same. We reproduced it in two ways, with the standard heap of 2 GiB. Each figure here is from one run on a busy machine, with the data in a memory file system.

| Scenario | Before | Now |
|---|---|---|
| 256 shards, values of 256 KiB overwritten for 35 s on two cores, then `kill -9` | Out of heap at both starts, after 1.8 GiB of writes | Starts, after 1.6 GiB; also after 3.5 GiB on four cores |
| One shard of 1,000 values of 1 MiB is copied while 2.2 GiB or more are written | Out of heap when the copy ends, and at three more starts | Repaired in 29 s, by one copy |

## Replay

| Option | |
|---|---|
| Fewer commands at a time | Even 8 commands of 1 MiB for each of 256 replicas fill the heap, and small commands would need an acknowledgement each |
| One counter that all replicas share | Machines share no memory, so it needs a new machine for the node, in every check of the log |
| **A share of the node's budget for each replica** | Chosen. It needs no new message |

The table now also sends `Taken` after every 64 KiB of commands. A replica stops handing commands over once the unacknowledged ones reach its share of a 32nd of the heap,
which is kept between 64 KiB and 1 MiB. Two limits remained, and [were removed later](bug-43-laggard-runs-out-of-heap.md). Each replica could exceed its share by one command, because a command's size was unknown until it was read. And shares were
computed from the number of shards at the founding, so after many splits only the cap of 1 MiB for each replica held.

## Unsaved commands

Each table was saved after 32 MiB of commands, which lets 256 replicas leave 8 GiB to replay. They now share 512 MiB, so nothing changes for 16 replicas or fewer. This is the point at which a save is
requested, not a hard limit: writes go on while the storage flushes. It has a price. On four cores the 3.5 GiB of overwrites took 24 s instead of 17 s, and one node
dropped 54 frames while its storage was behind, where it had dropped none.

## Copies

To send one row of 1 MiB, the source used to decode 64. It now cuts chunks with the code that pages scans, which reads in growing steps, and decodes two. That code
could have read thousands of large rows in one step after a run of small ones, so a step is now limited to 64 rows. Chunks end where they did before.

**We expected that to make the copy faster, and it made it slower.** The waste had been the copy's only rate limit. Without it the copier took rows faster than RocksDB, which is paced
at 64 MiB/s, could write and merge them. A node whose storage is behind drops its peers' frames, so the copier lost five chunks in a row and began again.

| Copy of 1,000 MiB | Outcome | Frames that the copier dropped | Copies given up |
|---|---|---|---|
| Decoding 64 rows for each | Copied within 24 s | 0 | 0 |
| Decoding two | Repaired in 82 s, and in 48 s | 682 and 329 | 5 and 1 |
| **Decoding two, and at most one burst of 4 MiB in 125 ms** | Repaired in 29 s | 8 | 0 |

We did not try to wait for a sync of the table instead, because a busy node flushes only every few seconds. The limit is for each copy, so several copies of large values can still congest a node.
A shard of 15.6 million small keys was repaired in 32 s with the limit, and in 30 s without.

## Why the checker and the audit missed it

The commands in the log's checks stated no size, and the only limit that was checked was a count. The audit's values are small. `replication.safety.large-commands` now uses commands of 32 KiB and
bounds how many wait for a follower's client. It finds the old behaviour, which is kept as the trace `replay-ignores-sizes`. `replication.progress.large-commands` and `table.progress.throttled` show that neither limit
stops the work for good. On real processes, `CatchUpTest` restarts a node with a heap of 256 MiB after 480 MiB of writes; without the replay limit the node dies as it starts.
