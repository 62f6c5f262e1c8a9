# B375: small `MULTI`s of `COMMAND` stalled a node for seconds

**Found by** an independent test. Sixteen connections each queued 16,000 `COMMAND`s, and another client's `SET` took over 4 s.

**Cause.** `MultiQueue` weighed the whole table of commands for each, even once the transaction had passed its 8 MiB and was sure to abort.

**Fix.** It weighs nothing from then on, so that limit bounds the work. The slowest `SET` took 1.3 s on a cold node, against 1.2 s with `PING`s in their place.

**The same with `INCRBYFLOAT`.** A `MULTI` of 16,000 on numbers of over 300 digits stalled another client for 1.5 s, on nodes that were kept from the JVM's full compiler. `BigDecimal` converts each number to binary and back, in time that grows with the square of its length. `DecimalDigits` adds the digits as they are. 16,000 such sums took 71 to 97 ms of processor time in place of 480 to 564, and with the full compiler, once warm, 40 in place of 275. The stall on a cluster was not measured again.

**Not chosen.** A bound on the digits, which would refuse stored values that the last release takes.

**Cost.** None for `COMMAND`: such a transaction aborted before too. For `INCRBYFLOAT`, arithmetic of our own, which must agree with that of earlier releases.

**Tests.** `MultiQueueTest`, and `DecimalDigitsTest`, which also compares 300,000 texts and their sums with `BigDecimal`.
