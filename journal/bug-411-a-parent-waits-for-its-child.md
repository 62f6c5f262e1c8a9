# B411. After a restart, one side of a split waits for the other

**State: open.** An independent review listed it.

**How it shows.** A shard is split while one member is away, so its child gets another node. Two of the child's nodes die in mid-copy. The parent serves on, and demotes the one that it shares.
Its two voters then restart, and it waits for one of the dead nodes, or for `recover --lost`. No data is lost. It takes a child that has lost most of its nodes, and a parent that must elect from disks.

**Cause.** An election from disks may [defer its question](../docs/log-dependencies.md#shards-that-are-silent) to any silent shard but the other side of its split. The parent's disks cannot show that it never handed the slots over.

| Option | Why not |
|---|---|
| Defer the question, as for other shards | If the parent's disks have gone back unseen, it serves old values of the child's slots. It also agrees to call the split off, which erases the child and its confirmed writes, halves of transactions among them |
| Defer it, and refuse the child's slots and the calling off | Half of the shard still waits. Plain reads, scans, backups and votes would each need that refusal, since unchecked slots now stop only attempts and reads across shards |
| A split in two witnessed stages, as [for a move](bug-197-a-restart-waits-for-a-dead-newcomer.md) | **This would be exact for the whole copy, and has not been built.** A second stage changes the child's epoch, which names the split in the parent's rows, in each chunk and in the repeats after a recovery. The shard's model needs a copy that does not end |

**Test.** [parent-waits-for-its-child.py](../testing/known-issues/scripts/replication/parent-waits-for-its-child.py) is expected to fail.
