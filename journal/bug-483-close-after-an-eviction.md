# B483: the close after an eviction made Lettuce run half of its next MULTI

**Found by** running an independent test of [B405](bug-405-eviction-runs-half-a-multi.md) again, on a busy machine. Eighty connections of default Lettuce each sent three large transactions. In 16 of 1,806 evictions a transaction got `ERR EXEC without MULTI`, and in all but one its debit or its credit had run alone. Each time the one before had been refused.

**Cause.** The node closed the connection as soon as it had refused the `EXEC`. By then the program was writing its next transaction. Lettuce then sends only a part of that in order on its new connection. We did not trace what becomes of the `MULTI` inside Lettuce.

**Fix.** An evicted client is closed only once it has written nothing for 100 ms, as at an orderly stop. Its input is thrown away meanwhile, so it has a whole transaction without replies, and sends all of it again. The same test then showed none in 1,525 evictions. redis-py still gets its line and the close at once.

**Not chosen.** To give the socket a new connection, and never close it. That would leave no race, but needs a socket's whole state to begin again, which nothing else does.

**Cost.** An evicted client reconnects 0.1 to 1.5 s later.

**What remains.** A client that begins to write just as it is closed, or writes without a pause for 1.5 s, meets the same close. That is [B261](bug-261-resend-on-a-new-connection.md), with the same cure: turn resends off.

**Test.** `NoResendTest.anEvictedClientIsClosedOnlyOnceItHasStoppedWriting`.
