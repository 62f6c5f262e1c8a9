# B55. One wrong clock starves a busy key

**State: open.** An independent review found it at faa236d.

**How it shows.** One account is credited 400 times a second, and one node's clock is 2 s off. A `SET` of that key, or an `MGET` across shards, gets only `-TRYAGAIN`, even through a
node whose clock is right.

**Cause.** A transaction's age is its coordinator's wall clock, and a newcomer passes every waiter that is younger. A waiter is refused after 500 ms, and its resend is born again.

**The test.** `known-issues/run B55` runs [one-wrong-clock-starves-a-key.py](../known-issues/scripts/one-wrong-clock-starves-a-key.py), which is expected to fail.

**The fix left to try.** Make ages a hybrid logical clock. A shard returns the latest birth time that it has seen with each vote, and a coordinator never gives out an earlier one.
