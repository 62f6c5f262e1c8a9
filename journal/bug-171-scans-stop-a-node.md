# B171. While one shard was down, scans of a healthy shard stopped all writes through their node

**How it showed.** Of three shards, one lost its majority while transfers between it and shard 0 were under way, so some stayed in doubt. A hundred clients sent `SCAN 0` through one node. Another client of that node incremented a key on the third shard, and got one answer in 15 s, where it had got over 4,000. An independent test of the clients' side found it.

**Cause.** A scan or a count waits at its shard for every attempt that was undecided when it came, since that attempt may have been acknowledged. This is right, but it held up other work in two ways.

- At the coordinator it kept a permit of the cluster's limit for all of its 4 s. A quiet node has 16 to 32.
- At the shard it stayed in a queue of 64 after its coordinator had given up. Once that was full, each further scan was answered `Overloaded`, which makes a coordinator pause all its work for that shard.

**Fix.** `SCAN`, `DBSIZE` and `FLUSHALL` have an admission queue of their own, with a fixed limit of 32 for each coordinator, and count against no other. A shard whose queue of surveys is full drops the next one without a word, and the coordinator sends it again, as it did before.

**Test.** `CoordinatorTest.sweepsThatWaitAtALiveShardKeepOutNoOtherWork` and `ParticipantTest.scansThatWaitForAnUndecidedAttemptDoNotMakeTheShardTurnAwayOtherWork`. In the first case, run again, 7,994 increments were answered in 15 s beside the scans, the slowest in 0.1 s, against 4,579 before the scans began.

**Cost.** These three commands still wait for each other. While 32 of them wait for an attempt in doubt, another through the same coordinator waits for its turn, even if it needs only other shards. None that needs the shard with the attempt is answered until that is decided, as before.

**What was rejected.**

- Freeing the permit of a scan that is slow. The permits are all that bounds the keys that scans have gathered, up to a megabyte each.
- Pruning abandoned scans from the shard's queue. They hold up nothing now: while the first waits for an attempt, any later one would wait for that attempt too. When it is decided, at most 64 pages are read in vain.

**Review.** An independent test ran 1,000 scanners beside votes in doubt, and 3,000 large scans into a shard that was out. Other clients' writes took at most 0.4 s.
