# B2251: two minutes of long waits, with no known cause

**Found by** a benchmark of ten minutes, at 31,000 transfers a second on 100 million accounts. **Open, and seen once.**

**How it showed.** For two minutes the p99 was over 64 ms, and at times over 2 s, with no stolen time to speak of and no slow syncs. Every request was answered, and the audit passed. The next run, on the same host, was calm. [The figures](holding-40000.md#ten-minutes-on-100-million-accounts) have both.

**The cause** is not known. The run committed 8% less than the next, so debits that wait at a hot account's floor are the first thing to look at. The host had also stolen several cores earlier in that run.

**What shows it.** `benchmarks/hold --rate 31000`, in one run of two. The suite has no test.
