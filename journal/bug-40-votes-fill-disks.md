# While one shard was out, reads filled the disks of the healthy nodes

This is fixed only in part.

**How it showed.** With one shard out, `MGET`s across the healthy shards grew every table by a byte for each byte that was read, until disks were full.

**Cause.** No vote is deleted until every slot has settled, and a vote was stored with the values that it had read.

**Fix.** When the coordinator's decision comes, a vote that holds values is rewritten without them (`Decisions.dropResults`), in the write that ends
the attempt. That coordinator asks for them no more, and the shard's model already allowed such a vote to lose its results.

**Test.** `ParticipantTest.whatWasReadAcrossShardsIsNotKeptWithItsVote` fails without the fix.

**Cost.** One more small row in the write that follows a decision.

**What remains.** Votes are still not deleted while a shard is out, at under 100 bytes for each. A write within one shard that also reads, such as `GETSET`,
gets no decision, and keeps what it read. A full fix stores each attempt's slots with its vote, and sweeps those that name no unsettled slot under a second
watermark. That was not tried.

**Review.** An independent review saw the test fail without the fix, which nobody had tried. What remains breaks the promise that a fault costs only time, so the bug stays open.
`known-issues/run B40` now shows it with `GETSET` in place of `MGET`: after 417 MiB three disks of 750 MiB were full, and the cluster did not heal. With all nodes up, 954 MiB did no harm.
