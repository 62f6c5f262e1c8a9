# B485: clients that were evicted under WATCH hung for ever

**Found by** an independent test, with no fault. Twenty clients each wrote `WATCH`, 600 large `GET`s, 1,500 large `SET`s and a small `MULTI`, and only then read. 14 to 19 stayed in their write, and the node held 300 MB for them. No release had this.

**Cause.** The fix of [B482](bug-482-evicted-client-is-read-without-end.md). It read the rest of an evicted transaction only while all of the client's unsent replies were within its credit. The replies from before the eviction had used that up, so each side waited for the other. The rule that ends such a wait after 30 s only evicted, and these clients were evicted already.

**Fix.** Large replies no longer stop the reading. It stops only if the rest has over 10,000 commands, and three quarters of the clients' memory are owed, which is beyond the limit for large replies. A client that then takes no reply for 30 s is closed.

**What failed.** At first the socket decided whether to read before it had reported its latest replies. It read once too often, and B482's test failed.

**What remains.** A library that is closed so, or whose own timer fires first, may send writes again. That is the rest of [B380](bug-380-readers-are-closed.md): memory for unread small replies is finite. For these clients it begins at 64 MiB of them, not 128, at the default heap.

**Tests.** `NoResendTest.anEvictedClientIsReadOnThoughLargeRepliesHaveNoRoom` and `oneThatIsNotReadOnIsClosedInTime`.
