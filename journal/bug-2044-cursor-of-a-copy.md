# B2044: A copy and its original took each other's feed cursors

**Found by** an independent test. Once one cluster's log had counted up to the other's cursor, `feed` exited with 0 and left out over 23,000 payments.

**Cause.** A cursor's checksum covered the founding, which a copy keeps, and both logs number their batches from the clock.

**Fix.** It also covers the [fork](bug-2012-client-of-a-copy-pays-in-the-original.md), in the feed and in a backup. A cluster that never forked sums what it always did, so earlier releases' cursors open there.
`feed` and `backup` wait until a node can name the fork, and a running reader follows no address to another one.

An independent test then led a running reader to a copy that had taken over its original's client addresses (B2157). The reader compared the fork only when it learnt new addresses. It now does so on each connection, and takes such a node for one that is down. `OperatorsTest` has the rule.

**Other ways.** Summing the generation would also tell apart a copy at its original's addresses. But cursors outlast a `recover` that gives up nothing, and that would end them.

**Cost.** A cursor from before the copy was made does not open on the copy, nor on a cluster that has moved most of its nodes at once.

**Tests.** `ForkedClusterTest`. `OldFoldersTest.cursorsGoOnThroughOldAndNewWrites` has the earlier releases' cursors.

## The copies that keep their identity

A copy at its original's addresses, and a local cluster on a snapshot of its disk, make no fork. They and their originals still took each other's cursors.

**Cause.** A number does not name a batch. Both logs count on from about the same time, so one comes to the other's numbers.

**Fix.** Each batch has its *author*, a random name of the process that wrote it, and the author of the batch before it. One process writes one history, so a number and an author name a whole prefix of a log, as an index and a term do in Raft.
A cursor has a hash of its places' authors. The reader compares it before its first line, and then checks that each answer goes on from the last. Nobody has to tell a copy from its original, and a cursor from before they parted is good on both.

What earlier releases wrote has the author 0, and their cursors have the hash 0. So those open by the same rule, and fit nothing that this release has written.

| Not chosen | Why |
|---|---|
| Sum the generation, and take a cursor of the present one or of an ancestor | The copy would still take the original's cursors |
| The same, with the point at which each generation began | That needs a list on each shard. A snapshot runs no `recover`, and so has no new generation |
| Let a log leap by a random number after a recovery | It lengthens each place of a cursor by about 5 characters, and is as weak as the logs are long |
| An author for each place in the cursor | The same length. One hash does, since nothing is printed before all shards have answered |

**Cost.** About 10 bytes in each batch while the feed is on, and 7 characters in a cursor. Two histories get the same hash once in 2^32.
Two copies that had both gone on under 0.2.0 still take each other's cursors from that time, since their logs have nothing to tell them apart by.

**Tests.** `ForeignCursorTest` and `ChangeLogTest.aCopyOfTheLogGivesTheSameNumbersAnotherAuthor`. The `feed.*` checks show that no sound cursor is refused through failovers and splits, and `feed.failover` finds the planted `new-leader-forgets-the-author`.
On real processes, the original's log came to the copy's numbers after 30,000 payments, and `feed` then exited with 2.
