# B256: a range's cursor silently started again

**Found by** an independent test. The last key of a page was deleted, the retention time passed, and the next page was the first.

**Cause.** The cursor is a hash of that key. Once its row was gone, `RangeReader` found no place, and took that for the start.

**Fix.** The shard answers with no keys and the cursor `KeyRanges.LOST`, and so does its model. The client gets `-ERR invalid cursor`. If the cursor was one within a single `SCAN` or `KEYS`, the command is refused, and may be sent again.

No message has changed. A coordinator of the former release asks on from `LOST`, and gets the first page, as it always did. A shard led by such a node also behaves as before.

**Not chosen.** A cursor that holds the key would not fit the number that clients keep.

**Tests.** `KeyIndexTest.aCursorOfAForgottenKeyIsLost` and `LostCursorTest.oneWhoseKeyIsForgotten`.
