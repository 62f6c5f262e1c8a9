# B257: the Java client's `keys` gave arbitrary keys in place of the first

**Found by** an independent test. A user who may read only part of a prefix asked for the first five of the lines 000 to 099, and got 002, 055, 016, 008 and 026.

**The cause.** A node gives such a user an ordinary scan, in the order of the keys' hashes, because a range's pages would reveal foreign keys. The client cut that at its limit.

**The fix.** `FirstKeys` stops early only after at least 32 keys that all ascend. Hashes do that once in 32!. Any other scan is read to its end, and the least keys are kept.

**Rejected.** An error from the node, or a flag in its reply: nodes of 305d4910 have neither. The cursor tells nothing, since such a user's is enciphered. Always reading to the end would make a statement's first lines cost as much as all of them.

**What it costs.** At least 32 keys are read. For such a user the whole cluster is scanned, where it was half on average.

**Test.** `JavaClientTest.theFirstKeysAreTheSameForAUserWhoMayReadOnlyPartOfThePrefix`.
