# B466: a copy of an inexact table passed for exact

**Found by** `table.safety.deep`, with the invariant of the first attempt at [B388](bug-388-half-a-copy-has-half-a-transfer.md). It was not shown on real processes.

**How it showed.** A replica has copied a table, and its log has not yet reached the latest chunk. Another copies from it, and takes its own table for exact. `recover` from that one would serve half of a transaction,
without mending the table or saying `IN PART`. Without `recover`, the log brings the rows up to date and nothing is wrong.

**Cause.** A chunk had the position of its source, and did not say that the source's rows may be ahead of that.

**Fix.** Such a chunk ends with one more row, the source's note of its latest copied position. The message keeps its form, and 0.1.0 stores the row under the key that it uses for that note.
A finished copy forgets the note of any earlier one, so that a position from a history that was given up is not passed on.

**Rejected.** A source that waits until it is exact can deadlock: a restarted leader applies nothing until it has committed, which may need the copier.

**Tests.** `TornTableTest.theCopyOfAnInexactTableIsNotTakenForExact`. With `chunk-hides-that-its-source-is-inexact` planted, `table.safety.deep` fails after 1,527 runs.
