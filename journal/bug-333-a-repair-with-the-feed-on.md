# B333. With the feed on, a repair ran the leader out of memory

**How it showed.** An independent test erased one disk after 66 `MSET`s of 8 MB, with heaps of 512 MiB.

**Cause.** The chunks of a copy were cut as the pages of [B283](bug-283-pages-read-on-a-guess.md) were, and so read 64 batches at once.

**Fix.** That of B283.

**Test.** `PagesTest.largeRowsBehindSmallOnesAreNotReadOnAGuess`.

**Cost.** None.
