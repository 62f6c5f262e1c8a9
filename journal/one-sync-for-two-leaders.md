# One sync for a transaction with several leaders

**Problem.** With 20 ms added to each sync, an independent test saw a write on one shard take 26 ms, and a transfer whose shards have two leaders take 45.

**Cause.** It is not in the commit protocol, whose prepares all leave at once. A node's log has one sync under way at a time. Each leader's idle log began its own at once. The other leader's entry arrived a fraction of a millisecond later, and waited for the next.

| Option | Verdict |
|---|---|
| Two syncs in flight | It would also help a busy log. But then two blocks can be torn, and damage to the last but one would pass for a torn write. Not built |
| A leader puts off its own sync until a follower's entry comes | A write on one shard would never get that entry. The log would also have to know who writes to it |
| **An idle log waits a quarter of its last sync, up to 1 ms** | Chosen. It does not wait if that is under 0.25 ms, so a disk that syncs within 1 ms is as before. Nor does a log wait that has work queued |

Three nodes and 12 shards, with 20 ms added to each sync, on four cores of a busy machine. One client writes random keys. Medians in ms, of two runs each, side by side:

| | Before | After |
|---|---|---|
| `MSET` of three keys, with 120 ms between them | 44.5, 45.9 | **28.9, 29.0** |
| The same without a pause | 44.2, 44.9 | 42.4, 41.6 |
| `SET` without a pause | 29.3, 28.5 | 30.1, 29.5 |

**What stays.** The gain was expected for any light load, and that was wrong: at 8 transfers a second the median went only from 45 to 42. Once a log is busy, an entry waits for the rest of the sync under way and then for its own, and a transaction waits for the slowest of its parts.
Writes that carry only decisions probably keep a lightly loaded log busy, though nobody waits for them. Sending those later, or two syncs in flight, would be the next step.
