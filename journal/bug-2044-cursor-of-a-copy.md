# B2044: A copy and its original took each other's feed cursors

**Found by** an independent test. Once one cluster's log had counted up to the other's cursor, `feed` exited with 0 and left out over 23,000 payments.

**Cause.** A cursor's checksum covered the founding, which a copy keeps, and both logs number their batches from the clock.

**Fix.** It also covers the [fork](bug-2012-client-of-a-copy-pays-in-the-original.md), in the feed and in a backup. A cluster that never forked sums what it always did, so earlier releases' cursors open there.
`feed` and `backup` wait until a node can name the fork, and a running reader follows no address to another one.

An independent test then led a running reader to a copy that had taken over its original's client addresses (B2157). The reader compared the fork only when it learnt new addresses. It now does so on each connection, and takes such a node for one that is down. `OperatorsTest` has the rule.

**Other ways.** Summing the generation would also tell apart a copy at its original's addresses. But cursors outlast a `recover` that gives up nothing, and that would end them.

**Cost.** A cursor from before the copy was made does not open on the copy, nor on a cluster that has moved most of its nodes at once.

**What is left.** The copies that keep their original's identity, as in B2012, still take its cursors. A script shows that on real processes. Two cures are left to try:

- Sum the generation, and take a cursor of the present one or of an ancestor. The original then refuses the copy's cursors, but the copy still takes the original's.
- Let a log leap by a random number after a recovery. That serves both ways, but lengthens every cursor, which holds the differences between its shards' numbers.

**Tests.** `ForkedClusterTest`. `OldFoldersTest.cursorsGoOnThroughOldAndNewWrites` has the earlier releases' cursors.
