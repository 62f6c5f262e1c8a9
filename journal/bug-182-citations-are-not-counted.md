# B182: after wide writes, a node ran out of heap when it restarted

An independent review of the citations noticed that a command's size left them out, and a test on a real node confirmed it.

**How it showed.** One client sent 500 `MSET`s of small values, each across all 256 shards of a node with a heap of 512 MiB. The node's folder grew to 1,986 MiB, though about 512 MiB of commands are meant to be left unsaved.
The node was killed, and when it started again it ran out of heap while it replayed its logs. Nothing was lost, but it did not serve.

**Cause.** The write that decides an attempt cites each other shard that took part. `Batch.sizeBytes` counted only the changes, so a command of about 15 KB passed for one of about a hundred bytes.
That size paces the saving of tables, replay, the entries that a follower keeps in memory, and the messages to followers. The rows of votes left out their lists of slots in the same way, which is about 2 KB for each part of such an attempt.

**Fix.** Each citation counts as 64 bytes, which is about what it takes in the heap and in the log. The rows of votes and of undecided attempts count four bytes for each slot, if that is more than their usual overhead.
The same case now leaves 565 MiB in the folder, and the node answers 4 s after its start, with no full collection. The slots alone ended no node in our runs.

**Tests.** `PacingTest.whatACommandCitesCountsTowardsItsSize`, and `theRowsOfAWideAttemptWeighAsMuchAsItsSlots` in the participant's `SharedMemoryTest`. Each fails without its part of the fix.

**Cost.** Tables are saved sooner under writes across many shards, and attempts of more than eight parts take more of the leaders' pool. We did not measure either. No format changed.

**Not covered.** A command's size is stored with it, so commands that were logged before the fix keep their small sizes. A node that cannot replay those needs more heap for one start.
