# B27. `recover` does not list all that it leaves half applied

**State: open.** An independent review found it at faa236d.

**How it shows.** A transfer between two shards is acknowledged while one replica of the payee's shard is cut off, and that shard's other two nodes are then lost. After
`recover`, balances of 70 and 130 have become 70 and 100. `TXN.STATUS` still says `COMMITTED`, and the command names neither the id nor a key. By the code, it also does
not list what two shards that both lost writes awaited of each other.

**Cause.** `recover` lists only attempts that a surviving shard holds undecided. It does not look for decided ones whose other part is gone, although their votes stay for
a while and the outcomes of their ids for the retention time. `RecoverTest.theDirectoryAndAShardLoseEveryReplica` was also changed so that it no longer writes across two
shards: see [changed-tests.md](changed-tests.md#weaker).

**The test.** `known-issues/run B27` runs [half-a-transfer-is-not-listed.py](../known-issues/scripts/half-a-transfer-is-not-listed.py), which is expected to fail. It
covers the transaction that one shard lost whole.

**The fix left to try.** The loss itself is inherent in a forced recovery. But the command could list each vote and id on the other shards that names a forced shard's
slots and that this shard does not know, and read the undecided attempts of all damaged shards before it forces any. A plain command whose votes have been forgotten would
still leave no trace.
