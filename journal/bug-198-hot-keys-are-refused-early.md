# B198. Writes to hot keys are refused after half a second, though the work moves

**State: open.** An independent test of the clients' side found it.

**How it shows.** With 200 clients that each write five of twenty keys, many get `-TRYAGAIN` after about 0.5 s. [wire.md](../docs/wire.md#under-overload) allows a refusal only once a queue has not moved for 4 s. Each refusal is true, and has no effect.

**Cause.** A shard refuses a request that has [waited 500 ms for its keys](hot-keys.md), and the coordinator passes that on at once.

**The fix left to try.** The coordinator could try such a request again until its own patience ends. That would only raise the number of clients that it takes, and would make [B194](bug-194-clients-time-out-and-resend.md) likelier, which is worse. It was not tried.

**Test.** `known-issues/run B198` runs [hot-keys-are-refused-early.py](../testing/known-issues/scripts/hot-keys-are-refused-early.py), which is expected to fail.
