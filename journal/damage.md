# Repairing a damaged disk

**Problem.** A damaged log stopped the start, damage in a table halted the process when a read met it, and damage that no read met lay there until a
second disk failed. A full disk halted the process too. Each needed an operator. And the protocols are checked for just three outcomes of a crash: a
machine's disk is intact, empty or older. A disk with a hole in it is none of those.

## What to give up

This choice was wrong, and has been replaced: [damage now costs one replica](bug-01-damage-costs-one-replica.md).

| Option | Why not |
|---|---|
| Fetch just the bad block or entry from a peer | A new protocol, and a fourth kind of disk for every check. A block mixes all of a node's shards, and its bad bytes may be the ones that say whose it is |
| Keep the log up to the damage | That is an older disk only until the cleaner has run. After that, rows that were moved forward are gone and younger ones remain: a disk that never existed |
| Drop only the shards in a bad table file | Files span shards, and a compaction that meets damage stops the whole database |
| Set the whole folder aside | A flipped bit in the log would cost a copy of every table |
| **Set the damaged store aside, log or table, and crash** | Chosen |

Only the last was built; the rest are argued. A lost log is refilled without a copy if the table has reached the leader's base, and a lost table is a gap
that replication already fills. Machines have no code for damage at all.

**I thought that this was already checked**, since an older disk is chosen for each machine apart. It was not: a founder's disk goes back to its founding rows,
never to nothing, so no check had a blank log beside a saved table. The three `replication.*.lost-log` checks have a member that began blank, and must reach
that state. They passed at once.

**The price** is that one bad block costs a node all its tables. Three nodes with one bad block each, in different shards, lose service that a finer repair would keep.

## Starting again

Exiting would need a supervisor, and a local cluster has none. `exec` on itself would be a true crash, but is not portable and starts a cold JVM. So `Keeper` closes the
node and opens another in the same process, and halts if closing hangs. A failed write or sync takes the same path, after a trial write of 4 MiB succeeds. A node that
stayed up to serve reads, or to coordinate, would be a new state for its peers to understand; a closed port is one that they already act on in milliseconds.

## The scrub

RocksDB's `verifyChecksum` reads at full speed, cannot be stopped, and skips the manifest. So the manifest now records a CRC of each whole table file, and we read the files
ourselves, with `O_DIRECT`, since the page cache would vouch for rotten sectors. A pass reads 8 MiB/s and then rests four times as long. Those figures were chosen, not tuned.

A flip in a stopped node's table is invisible at its start, so it would have said `up` while damaged, and been taken as leave to touch the next disk. The first pass
therefore runs at 256 MiB/s, and the node is `recovering` until it ends. Its replicas count meanwhile, since every read is checked anyway.

`FlippedBytesTest` flips bits in every file of both stores, and demands a report or every row. Its first draft fell short of its own count of reports (19 for
the log, where it demanded over 60), because a small log is mostly padding; flips at the start of pages were added.

## Two damaged disks

Automatic repair makes a new danger. Two nodes acknowledge a write that the third lacks, and both set their logs aside. *Everyone is a quorum*, so the third is elected, and
the write is gone without a word, where before an operator would have seen two refusals.

- *Ask the peers before setting anything aside.* It works by node, so one dead node would hold up the repair of shards that it has no part in.
- *A durable mark, "I have lost my log", until trusted again.* New members start empty too, and a power cut just as a move ends could leave a majority marked.
- **A replica with no log at all says so when it supports a poll, and a majority of those elects nobody.** It keeps no state, and only withholds elections, so every run
  is still one of the checked protocol. Two erased folders get the same care.

[A later fix](bug-03-table-ahead-of-its-log.md) replaced this guard with the durable mark, and [another](bug-01-damage-costs-one-replica.md) made damage cost one replica only. What follows describes the guard as it was. It missed a second loss once the first log has begun to refill, or in the middle of an election, or under a deposed leader that does not know.
`replication.safety.two-lost-logs` assumes those away and says so. **That check first passed with the rule removed**: in 6,000 random runs the third replica always had the
commit. Started from states where it lags, it finds the planted bug in about 7,000 runs, counting those that find the states.

## Not done

- Damage to the very last block of a busy log still looks like a torn write. That is an older disk, which is safe, except in a cluster of one.
- A disk that hangs, and never fails, is only [reported](status.md). To the protocols its node is slow.
- Nothing salvages the rows of a damaged replica itself.
