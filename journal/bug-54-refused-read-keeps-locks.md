# An `MGET` that was refused kept healthy keys locked

**How it showed.** With one shard out, an `MGET` of one of its keys and 30 healthy ones got `-TRYAGAIN`. None of the 30 could be written until the outage ended.

**Cause.** The coordinator dropped a round that could not write without a word to the shards. They held its keys until they heard the missing vote.

**Fix.** Whenever a ballot ends without a decision, and it only reads or has a decline, the coordinator announces an abort (`Ballot.drop`). Nothing is
written either way, and nobody uses its votes any more.

**Tests.** `CoordinatorTest.anAttemptThatCannotWriteFreesItsKeysWhenItIsGivenUp` fails without the fix. The checks heal every fault before they ask for
progress, so they could not have found this. The contract of `Shard.Decide` is wider, on both of its sides: `HonestDecisions` allows just this abort, and
`AnyCoordinator` now sends it to the real shards, in every check whose coordinators may give up.

**Cost.** One message for each part of such a round.

**What remains.** The abort is sent once. If it is lost, or the coordinator dies first, the keys wait for the missing shard, as those of any attempt in doubt do.

**Review.** An independent review ran the script again, and saw the test fail without the fix. It read the races of the abort with a late prepare and with the shards' own
resolution. In each the attempt writes nothing. The schedule of `withdrawn-means-failed` had to change, and [changed-tests.md](changed-tests.md) says why.
