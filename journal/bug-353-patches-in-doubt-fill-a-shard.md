# B353: five small `MULTI`s in doubt stopped a healthy shard

**Found by** an independent test of the fix of [B281](bug-281-effects-are-not-charged.md), which caused it.

**How it showed.** Each `MULTI` had 15 `SETRANGE`s at 1 MiB on one shard, and a `SET` on another that had no quorum. The first shard then refused every `GET` and payment.

**Cause.** A yes is charged for what it will write, until its decision. `ShardAdmission` compared the shard's 64 MiB only with what was held before that charge, so five of them passed the limit.

**Fix.** An effect of 16 KiB or more counts itself, and may fill only three quarters of the limit, as large work does in the node's pools. The largest part needs 36 MiB, so it still fits.

**Cost.** A shard holds three such transactions at once, and refuses the fourth.

**Test.** `ExpansionTest.patchesInDoubtLeaveRoomForSmallRequests`.
