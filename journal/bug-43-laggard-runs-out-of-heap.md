# B43. After a restart of all nodes, one that lagged ran out of heap

**How it showed.** One node was down while large values were written, and then all nodes restarted. The laggard died with `OutOfMemoryError`, and its shards stayed
`unavailable`, since they need all three. It took 480 MiB of writes with a heap of 512 MiB, and 2,000 MiB with the standard heap. The log's files were twice as large as
the manual allows. An independent review found it.

**Causes and fixes.**

- *The laggard's heap.* A restarted leader can commit nothing until the laggard holds its whole log, and `StoredLog` released only committed entries from memory. A replica that does not
  lead now keeps only its share of the replay budget there, and reads the rest from disk. A leader's uncommitted entries are those of its participant, which has a budget of its own.
- *The log's size* was estimated from an average that started at 64 bytes with each leader. `EntrySizes` now adds up the sizes in spans of 64 KiB, and stores each span in the write that
  fills it, so a restart and a new leader know them. Reading the whole log at each start would have needed no rows, but would take seconds. A replica also waited for 64 commands before it forgot any, which
  could be 512 MiB. Now 256 KiB are enough as well.
- *The budgets* for kept log, replay, unsaved commands and chunks were divided by the replicas at the founding. They are now pools of `MemoryBudget`, and `Context.evenShareOf` divides a pool by the machines that
  draw on it at the moment.
- *Each replica could exceed its share of replay by one command,* so 256 replicas could hold 2 GiB. A large command's size is now known before it is read, and it waits in the log until the node's pool has room.

**Tests.** `LogBudgetTest` drives three replicas by hand, and has a test for each of the four. Each failed when its part of the fix was taken out. `MemoryPoolTest` shows that a share follows the number of machines.
The script that showed the bug passes, also with the standard heap and 2,000 MiB of writes. The log's files then had 661 MiB, where they had 2,027 and 1,024 are allowed.

**Changed tests.** `PacingTest` gives its replica the same share of 2 MiB through its context, since `TableSettings.sharing` is gone. The 512 MiB that it divides are now in `MemoryBudget`, where `MemoryBudgetTest` pins them.

**Cost.** One small row in the log for each 64 KiB of commands. A follower reads an entry back from disk if more than its share, which is from 64 KiB to 1 MiB, came before the commit did. The effect on speed was not
measured. A log from before this change has no spans, so its old entries count as small ones until they are forgotten.

**Review.** An independent review read `Delivery`, `EntrySizes` and `Saver` for a stall while waiting for room, and found none. What a replica holds of the pool is always reported as taken in the end, and a waiting command asks again
at each input and on a timer. It has no place in a queue, though, so it waits for as long as other replicas keep three quarters of the pool busy. The script passed again on the merged code.
