# B423. A read showed half of a committed wide transaction

An independent test of the core found it. The fix of [B284](bug-284-wide-writes-stay-locked.md) had caused it.

**How it showed.** The coordinator of a `MULTI` on 11 shards paused. `GET flag` then gave its write, and a later `MGET flag balance` lacked its write of the balance. Nothing was lost.

**Cause.** Reads go before an attempt whose vote is untold, since it cannot have committed. A backup coordinator commits one by its own untold vote, and tells the other shards.
It usually applies its part in the same step. But a part that patches a large value may wait for the `ExpansionThrottle`, and reads went on passing it meanwhile.

**Fix.** A commit that has to wait discloses its vote, whether a read, a wait for funds or a recovery point held that back. Every other decision is applied in the step that makes it, and the answer to a `QueryVote` already disclosed.

**Cost.** None. Such reads wait for the commit.

**Test.** `WideAttemptTest.noReadGoesBeforeACommitThatABackupHasAnnouncedAndHasNoRoomFor` fails without the fix.
No check finds the bug. One with two shards, a throttled credit and two reads passed 16,668 runs with the bug put back, and was not kept.
