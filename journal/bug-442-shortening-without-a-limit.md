# B442: Shortening a library's trace ignored `--time`

**Found by** the fix of [B34](bug-34-no-end-after-a-find.md), which left it.

**How it showed.** A library that takes a second to start, checked for 15 s, was still being shortened after two minutes.

**Cause.** `ExecutionShrinker` was limited in steps alone.

**Fix.** It makes no more tries once the time is up.

**Cost.** A late find has a longer trace.

**Test.** `OverdueTest.theTraceOfALibraryIsShortenedOnlyUntilTheTimeIsUp`.
