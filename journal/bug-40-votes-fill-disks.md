# While one shard was out, votes filled the disks of the healthy nodes

**How it showed.** With one shard out, `MGET`s across the healthy shards grew every table by a byte for each byte that was read, until disks were full. After a first fix, `GETSET` still did:
after 417 MiB three disks of 750 MiB were full, and the cluster did not heal. Any other write left a small vote behind.

**Cause.** No vote was deleted until every slot had settled, and a vote is stored with the values that it has read.

**First fix.** When the coordinator's decision comes, a vote that holds values is rewritten without them (`Decisions.dropResults`). That helps only attempts across shards, and deletes nothing.

**Fix.** A vote is needed only by the other parts of its own attempt, whose slots are stored with it. When [forgetting](forgetting.md) has stalled for six periods, about 35 s, `Thinning` takes over:

1. Each period the shard asks all the others itself (`Canvass`), since the dean may be the shard that is out. Each seals, and names the stamps in which it has nothing undecided (`Clear`).
   One mark would not do: the healthy shards hold attempts in doubt from the moment at which the outage began.
2. A period later it logs that stretch of stamps with the slots that are not clear, and deletes the votes in it that name none of them.
3. A vote that is missing in such a stretch may have been deleted, or never cast. The attempt's slots tell which, so a shard that has asked three times in vain names them (`Appeal`).
   If one of them was not clear, the vote would have been kept, and the answer is a refusal. Otherwise it is `Forgotten`, which decides nothing. One predicate serves both the deleting and the answering.
4. Both sides of a split hold the attempts that were undecided, and only one owns the slot that names a part. So neither calls those stamps clear.
5. `recover` counts thinned votes as forgotten when it [lists what it gives up](bug-27-recover-does-not-list.md) (`LossesTest.votesThatWereThinnedCountAsForgotten`).

**Tests.** `OutageTest`, whose four cases fail without thinning. Its case with a split also fails without step 4, and two cases fail if votes that name a silent slot are deleted.
The checks `participant.progress.thinned` and `participant.refines-shard.thinned` find that last fault too, and `participant.progress.thinned-split` adds a split.
The older checks run without `Settings.Upkeep`, so their states and traces are as they were; the coordinator's are not run against a model that thins, whose `Forgotten` they already meet.
`ParticipantTest.whatWasReadAcrossShardsIsNotKeptWithItsVote` covers the first fix.

**On real processes.** The script wrote and read back 951 MiB during the outage, and the disks of 750 MiB levelled off, with a peak of 632 MiB. In another run, recorded, a shard was out for over 90 s under transfers,
with one clock 2 s ahead and a healthy node restarted. About 23,000 votes were thinned, every attempt in doubt was decided afterwards, money was conserved, and `conform` explained the whole recording.

**Cost.** Three new messages and two new stored types. During an outage each shard asks every replica of every other once a period, and reads its votes once to delete them.
An outage keeps the votes that name the absent shard, and those of its first 40 s that name a shard with an attempt in doubt. A lost answer keeps one period's votes that name its sender, or [more after many such losses](bug-142-thinning-gives-up.md).

**Review.** An independent review found no half transaction, second decision, false refusal or key locked for good. It ran 811 seeded simulations of 400 s with the production settings, which mixed outages, cut links, elections,
3,000 splits, and prepares and withdrawals up to 150 s late; 600,000 votes were thinned. Without step 4 the same simulation failed on its eighth seed. The three checks held for 17,000 runs on another seed, and one with three shards, two splits and moves for 3,000.
On real processes a shard was out for two minutes under transfers, while another was split, a third was moved and a node was restarted: money was conserved, and `conform` explained the recording. The script passes.
It found that thinning gave up after many lost answers ([B142](bug-142-thinning-gives-up.md)).
