# B255: a `SCAN` missed most keys if its user's rights changed meanwhile

**Found by** an independent test: 12 of 12 scans ended with cursor 0, and lacked 760 to 980 of 1,000 keys.

**Cause.** A user who may not read every key gets its cursors enciphered. After a change of rights, an enciphered cursor was read as a plain one, or the other way round. The result was nearly always beyond the last key, which the coordinator took for the scan's end.

**Fix.** A cursor beyond the last key gets `-ERR invalid cursor`. One enciphered cursor in 64 looked like a plain one, so `CursorCipher` gives that of the place before it instead, and refuses any that looks plain. A cursor of a range and one of an ordinary scan are told apart [likewise](bug-256-range-starts-over.md).

**Not chosen.** A marked form of cursor, which a node of the former release would misread during an upgrade.

**Cost.** Such a scan has to begin again. **Not covered:** after the cluster's secret is replaced, one old enciphered cursor in 64 still names a wrong place.

**Tests.** `LostCursorTest.oneOfAnotherKind` and `CursorCipherTest`.
