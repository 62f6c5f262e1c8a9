# Copying a table in place

**Problem.** A replica whose disk was emptied, or that fell behind the log's base, needs another's rows. A table is far larger than memory,
the source must go on serving, and either side may crash at any chunk.

| Option | Cost |
|---|---|
| Freeze the source (a RocksDB checkpoint), stream it to a staging area, swap | Twice the disk on the copier, a snapshot API in `Disk` that the checker must model, and clearing up on both sides |
| Copy live rows in place, with a durable marker while copying and a durable horizon afterwards | Two more pieces of durable state, and a replica that the log elects but that must not lead |
| Copy live rows in place, and nothing else | Chosen |

Only the last was built, so the other costs are argued, not measured.

**Why nothing else is needed.** Commands are blind, so it is enough that *each key has its value as of the table's position, unless a later
committed command writes that key*. Applying a command keeps that true. So does replacing a range with the same range of any replica that
is further on. Hence:

- A crash in mid-copy leaves a valid table at its old position. There is no marker.
- The source keeps no state, may restart between chunks, and may itself be half-way through a copy. The copy's position is the least of its
  chunks' positions.
- At the end of the log no later command exists, so the table is exact. A leader answers queries only once the log has confirmed its reign
  (see [table-model.md](table-model.md)), which puts it at the end of the log. So there is no horizon either.

That sentence is an invariant of the `table.safety` checks, on the disks themselves, and searches must reach a state with a row that is ahead.

How chunks are read and stored has [changed since](ingested-copies.md).

**Flow control** is one chunk of 512 KiB at a time, pulled by the copier. A copy that gets no chunk after five tries is given up, and the log
names a source again. It then starts from the first key: a new leader's log would not reach back to the old copy's position anyway.

**A wrong guess: the loan.** I expected a long copy to be overtaken by the log's truncation and start again for ever, so a source withheld its
`Saved` while it was being copied (commit 9df77ef). To measure that, one node of three was killed and erased under 500 transfers a second, with
4 million accounts in two shards, a heap of 256 MiB, and a save every 200 commands. One run each, on a machine with a load of 35 to 55:

| | Copies for each shard | Both shards copied | Both count again |
|---|---|---|---|
| With the loan | 1 | 11 s | 13 s |
| Without | 1 | 8 s | 10 s |

Both audits passed. The log already keeps up to 1 GiB for a follower that answers but lags, so the loan was deleted. The checker could not have
decided this: it asks only whether *some* calm continuation finishes, and one in which nobody writes always does.

**Not measured:** a table larger than the machine's memory (this one was about 260 MB on disk for each node), and slow links, where one chunk at a
time allows 512 KiB for each round trip.
