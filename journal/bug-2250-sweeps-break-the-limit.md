# B2250: sweeps of dated ids break the limit on waits

**Found by** a benchmark with a retention time of 60 s, at 41,500 transfers a second. **Open.**

**How it showed.** Every 15 s, the p99 was over 50 ms for 6 to 10 s. The run's p99 was 59 ms, and its longest wait 171. Every request was answered, and the audit passed. [The figures](holding-40000.md#when-the-retention-time-passes-b2250) are of one run.

**The likely cause.** `RetentionSweeper` aims to end a sweep within half a generation, and shards that were founded together sweep together. No profile was taken.

**What to try.** Spread each sweep over most of its generation, or start the shards' generations at different times.

**What shows it.** `benchmarks/hold --accounts 10000000 --warm-up 45 --time 280 --up='--retention 60'`, on a quiet 32-core machine. It is a matter of speed, so the suite has no test.
