# B289: one held key stalled a whole healthy shard

**Found by** an independent test. Another shard lost its majority during a commit, which kept one key locked. While 60 clients retried `INCR` on that key, 30 of 44 `SET`s of free keys were refused.

**Cause.** Each waiter kept a permit of the shard for 100 ms, and narrowed its window to one. So the shard's queue moved by ten requests a second, and a free key's request stood behind all 60.

**Fix.** A coordinator counts the keys of its overdue requests (`StalledKeys`). In a shard's queue, a client whose next request needs none of them goes first. Only such requests [pass a full window for transactions](bug-290-pipeline-fills-the-window.md), too. A key is stalled only while an overdue request for it is open, so the others are not put off for good. With the same fault, none of 257 `SET`s was refused, and the median took 57 ms.

**Not chosen.** A window for each such key. Under overload hot accounts are overdue too, and their adds would run one at a time.

**Cost.** While any request is overdue, each admission from a shard's queue looks through the clients that wait for stalled keys. A free key that an overdue transfer also names waits its turn, as before. So does one behind a stalled request of its own connection.

**Test.** `FairAdmissionTest.clientsThatWaitForAHeldKeyDoNotKeepOutAFreeKeyOfItsShard`.

**A fault in the fix.** With real fetchers, `BacklogTest.theHottestLeaderIsKilled` had four refusals. After a failover the hot keys count as stalled, and their requests let all others go first. A request that has its votes in time now clears its keys.
