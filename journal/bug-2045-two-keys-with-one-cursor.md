# B2045: two keys with one cursor made a range's `SCAN` loop

**Found by** an independent test, which found such a pair of names in 10 s. A scan of 299 keys gave the same page 999 times.

**Cause.** A range's cursor is 52 bits of a hash of the page's last key, and `RangeReader` went on from the first key that had them.

**Fix.** A key has five cursors, which share the 32 bits that find its row and differ in the other 20. Before a page ends, the shard reads the keys at that place, and gives the first cursor that no other key of the range has.
That is nearly always the cursor that it gave before. A cursor that names two keys, since one was added after it was given, gets `-ERR invalid cursor`, and the next scan passes. The model says the same.

Keys that take all five cursors of another would make a page fail with that error. By estimate, finding them takes over 2^41 hashes and as much memory, where the pair took 2^26.

| Not chosen | Why |
|---|---|
| Only refuse a cursor that names two keys | Every scan of that range would fail at the same page |
| Go on until a key that is the first with its cursor | Many pairs cost little more than one, so a page would have no bound. A lesser key that is added between two pages would still make keys repeat |
| More bits | A JavaScript client keeps the cursor in a double |

**Cost.** One more seek in the table for each page but the last.

**Tests.** `KeyIndexTest.twoKeysWithOneCursorAreEachListedOnce` and `.aCursorThatAnotherKeyHasComeToShareIsLost`.
