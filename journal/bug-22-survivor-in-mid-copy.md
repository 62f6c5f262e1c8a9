# B22. A survivor that was in mid-copy dies at each `recover`

**State: open.** An independent review found it at faa236d.

**How it shows.** A node with a sound disk is part-way through copying a snapshot when the other two replicas are lost. Its table has new balances beside old undecided
transfers. Each `recover` kills it on the assertion "a yes stays true until it is decided". With large values, `GET` was once seen to give 100,000 bytes where `STRLEN`
gave 2,000.

**Cause.** `StoredTable` lets rows be ahead of the table's position during a copy, and does not store that the copy is unfinished. `ForcedRestart` makes those rows final,
and `Judge` then asserts.

**The test.** `known-issues/run B22` runs [survivor-in-mid-copy.py](../known-issues/scripts/survivor-in-mid-copy.py), which is expected to fail. It covers the deaths, and
not the large values.

**The fix left to try.** Store that a copy is unfinished, and report it. Prefer any other replica. If there is none, clean the table as `Adoption` does, and tell the
operator.
