# B248: a connection's oldest read waited for 15 s behind later calls

**Found by** an independent test, with no fault. redis-py then sent its pipeline again, and an `INCR` ran twice.

**Causes.** A read waits in its connection for earlier calls on its keys. It then needed a place in the window of reads, which later reads had filled, and those stood behind 2,000 later `TXN`s. It had not reached the coordinator, so no deadline ran for it. Once there, it went to the back of its client's queue, and was refused for the pipeline's length.

**Fix.** The oldest call needs no place in the window, so it is always at the coordinator. There a read takes its place in its client's queue by its tag (`TagOrder`). The lowest open tag is therefore the connection's oldest call, and `DeadlineTracker` no longer guesses between two orders.

**What failed.** Ordering every request by its tag cut the goodput of `OverloadTest` to an eighth. Its clients use tags again, and a queue sheds from its head, by age. `TXN`s arrive in order anyway, so only patient requests move up.

**Not chosen.** A timer in the connection, which could refuse a write that has been sent.

**Tests.** `ReplyTimeTest.theNextReadDoesNotWaitForThePlacesOfLaterOnes` and `norIsItRefusedForTheTransactionsBehindIt`, with a real connection and coordinator in virtual time.
