# B55. One wrong clock starved a busy key

**How it showed.** One account was credited 400 times a second, and one node's clock was 2 s off. A `SET` of that key, or an `MGET` across shards, got only `-TRYAGAIN`, even through a
node whose clock was right. An independent review found it at faa236d.

**Cause.** A transaction's age was its coordinator's wall clock, and a newcomer passes every waiter that is younger. A waiter is refused after 500 ms, and its resend is born again.

**Fix.** Ages follow the fastest clock. A leader remembers the latest birth that it has seen, and tells it (`Shard.LatestBirth`) to the coordinator of any prepare that was born over 100 ms earlier and wants a key that is in use.
The coordinator adds the difference to its clock from then on, for ages only. So newcomers pass a waiter for about 200 ms and one round trip at most.
A floor in place of the difference would give all transactions one birth until the clock had reached it. Letting an overdue waiter go first on one shard was rejected, since deadlocks are broken by an order that all shards share.

**Tests.** `HotKeysTest.addsFromAClockThatLagsDoNotStarveASnapshot` and `CoordinatorTest.agesFollowTheFastestClockThatAShardHasSeen`. Each fails without its side of the fix.
The script now has every `SET` and `MGET` served within 50 ms, with the clock behind or ahead.

**Cost.** At most one small message from each shard to each coordinator in 100 ms. Late retries cause it too, when clocks are right.

**What failed.** At first the shard also answered old prepares whose keys were free, and the longest wait in `BacklogTest.everyThreadStandsStill` rose from 867 to 1,056 ms, against a limit of 1,000. It is now 945 ms, and the test is unchanged.
That figure is sensitive to any change of timing. Over ten seeds it was 784 to 985 ms with the fixes of B55, B64 and B70, and 787 to 1,009 ms without them.

**Review.** An independent review reran the script, and then put one node's clock in the year 9900. Every `SET` and `MGET` of the busy key was served. By reading, only differences of births count, and no real clock can overflow them.
A node whose clock was faked to before 1970 did not begin to answer clients, for a reason that was not found, so ages from such a clock were not tried.
