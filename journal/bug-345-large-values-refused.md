# B345: an idle cluster refused part of a Redisson batch of large values

**Found by** an independent test of the fix of B249. Of 300 `SET`s of 100 KB, about 50 were refused after 1 s.

**Cause.** A call was due 1 ms sooner for each 8 KiB behind it. That is the time to refuse small commands. With 18 MB behind it, a call was overdue on arrival.

**Fix.** `UnparsedInput` counts commands, lines and bytes, at 30 µs, 0.5 µs and 8 ns each. [B355](bug-355-redisson-reads-refusals-slowly.md) explains the first.

**Rejected.** The mean size of the requests so far. Small commands behind large ones would be priced too low, and Redisson would send them again.

**Cost.** One more pass over input that is read ahead. A value of very short lines, or of lines that begin with `*`, is priced too high.

**Test.** `ClientTimerTest.aFewLargeValuesAreNotTakenForManyCommands`.
