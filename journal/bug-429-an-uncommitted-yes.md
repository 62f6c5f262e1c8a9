# B429: a yes that was never committed makes `recover` apply half a transaction

**Open. Found by** an independent test of the fix of [B428](bug-428-an-uncommitted-no.md). Release 305d4910 has it too.

**How it shows.** A leader is cut off from its followers, and logs a yes. Its successor gets a withdrawal first, and declines the same attempt. The client is told `DECLINED`. The other two are then lost, and `recover` goes on from the first. The debit is applied, the credit is not, and nothing is listed. If the id is on the damaged shard, `TXN.STATUS` now says `COMMITTED`.

**Cause.** `Losses` counts a yes in the unapplied end of a survivor's log as kept. A part that has aborted still has its own vote on record as yes. So the survivor asks, hears yes, and commits.

**Fixes to try.** None has been tried yet.

- List an attempt whose yes is only in that end of the log, unless an outcome or a history shows that it committed.
- Abort it if another part has decided it, and has no history of it. That needs an id.

**Test.** `testing/known-issues/scripts/replication/uncommitted-yes-applies-half.py`, which is expected to fail.
