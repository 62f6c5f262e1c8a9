# B126: reads across many shards stall a node long after their clients have gone

This bug is open. An independent review found it. It shows at faa236d too.

**How it shows.** For 15 s, 400 clients pipeline `MGET`s of 96 values of 16,000 bytes, one on each shard of a single node, and then leave. The node did not answer a `SET` of another key in the next 33 s.
Under a like load it served a read again after about 80 s. We saw no wrong answer and no crash, but `docs/wire.md` allows only a delay of a few seconds. With values of one byte and 200 clients there was no delay.

**Cause,** from one dump and from reading the code. An attempt that is undecided for 200 ms makes each of its parts ask all the others, which is 9,120 questions for 96 parts, and they ask again until it is decided.
The dump had 590,000 such questions and answers. The decisions wait behind them, and a node whose threads are congested reads no socket. Requests that had reached it still run after their clients have closed.

**What to try.** Let a part ask only a few fellows at a time, or wait longer the more of them it has. Nothing was tried.

**Test.** `known-issues/run B126`, which is expected to fail. It allows 20 s, so a fast machine may pass it.
