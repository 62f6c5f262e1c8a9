# B489: a node that is starved of CPU answers Redisson too late

**Found by** an independent test, and 305d4910 has it too. Three nodes shared one core, and 64 threads of default Redisson sent batches of one `INCR` and 2,000 `SET`s. Between 1% and 15% of the batches ran more than once. On two cores none did. It is open.

**Cause.** A node [withdraws such a pipeline](bug-249-pipeline-outlasts-its-timer.md) 2.25 s after it has read its end, and Redisson sends it again 3 s after it wrote that end. The rest must cover the wait in the kernel, the refusals, and the client's decoding. On a starved node it does not: a raw socket had its last reply after up to 4.1 s.

**The attempt** (ef5dd2db). Each event loop kept the greatest recent lateness of a timer, and a multiple of that was taken off the deadline. These are single runs, beside other work:

| Multiple | Redisson's batches that ran twice | A raw socket's batches that ran, of about 540 | Those answered after over 3 s |
|---|---|---|---|
| 0 | 0 of 87, in a run so slow that few ran at all | 140 | 1 |
| 1 | 2 of 84 | | |
| 2 | 8 of 114 | | |
| 3 | 12 of 245 | 21 | 0 |

So it cut the work that gets done to a sixth, and Redisson still repeated writes. It was left out.

**Why no deadline is sure.** A node must decide to run a write before it knows when it will next have a core. Two runs that are the same up to that step can differ by any delay after it, and Redisson would do the same to a slow Redis. A smaller deadline only makes it rarer. What was not tried is to admit fewer pipelines at a time, by the refusals that all connections of a loop owe together.

**To be safe,** turn [Redisson's resends off](../docs/clients.md), or use `TXN`.

**Test.** `late-batch-runs-twice.py` is expected to fail.
