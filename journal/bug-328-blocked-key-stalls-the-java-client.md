# B328: reads of one blocked key stalled every thread of a Java client

**Found by** an independent test. A transaction in doubt held a key, which 60 threads read. Four others, paying on a healthy shard, made about 400 payments in 20 s in place of 20,000, and one ended `Unknown`.

**The cause.** All threads share a connection to each node, and replies come in order. Each such read waits for 1.5 s, and a node runs one connection's reads of a key in turn. So all behind them timed out, and the resends did the same again.

**The fix.** A refusal that took over 250 ms marks its keys in `BlockedKeys`, until a request for them succeeds or 10 s pass. Requests for those use each node's second connection, which scans have. Only one read of a blocked key is sent at a time, and the others back off.
Reads and writes have separate marks, since a held key may still be added to. A request that only timed out marks nothing, since it may have stood behind the guilty one.

**Rejected.** Timing the connection's silence in place of the request's: the other threads would still wait behind every read. A connection for each request: a client may have 50,000 threads.

**What it costs.** Others still wait for about 3 s once, until the key is noticed. While a key is blocked, scans may wait behind its requests, and so may requests for keys that were named with it. The four threads now made 28,140 payments.

**Test.** `BlockedKeyTest`.
