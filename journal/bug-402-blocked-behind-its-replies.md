# B402: redis-py was left blocked behind its own replies

**Found by** reading the code for other causes of [B380](bug-380-readers-are-closed.md). A test then showed a client blocked in its write for 30 s, and reset. redis-py would have resent after 5 s.

**Cause.** Its pipeline had over 32 MiB of replies, and then more requests than the node reads ahead. The node frees a blocked client by refusing its calls. But no call, and so no refusal, goes on until the client reads, and redis-py reads only once it has written all.

**Fix.** Such a client is evicted as in B380. With redis-py 7.4, 50 MB of replies and 400 MB of requests, the first `INCR` ran once.

**Cost.** The caller gets `InvalidResponse`, and does not learn which part ran.

**Test.** `NoResendTest.redisPyIsNotLeftBlockedBehindItsOwnReplies`.
