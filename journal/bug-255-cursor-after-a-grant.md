# B255: a `SCAN` missed most keys if its user's rights changed meanwhile

**Found by** an independent test: 12 of 12 scans ended with cursor 0, and lacked 760 to 980 of 1,000 keys.

**Cause.** A user who may not read every key gets its cursors enciphered. After a change of rights, an enciphered cursor was read as a plain one, or the other way round. The result was nearly always beyond the last key, which the coordinator took for the scan's end.

**Fix.** A cursor beyond the last key gets `-ERR invalid cursor`. One enciphered cursor in 64 looked like a plain one, so `CursorCipher` gives that of an earlier place instead, and refuses any that looks plain. A cursor of a range and one of an ordinary scan are told apart [likewise](bug-256-range-starts-over.md).

**Not chosen.** A marked form of cursor, which a node of the former release would misread during an upgrade.

**Cost.** Such a scan has to begin again.

**After the secret was replaced,** one old enciphered cursor in 64 still named a wrong place. Ending pages only at multiples of 4,096 made that one in 262,144. No such test can make it none: a cursor is one double, which is how node-redis keeps it, so among enough keys two accept the same number.

So the key no longer changes. A `CursorKey` is drawn before the first user is made, or just after `upgrade`, and is kept among the users under a name that no client can set or see. Its cursors lie above 2^53, where none of the secret's do, so each kind is refused in place of the other. A page that passes no aligned place gets an exact cursor, above 2^54. That costs one more change in the directory, and an error for scans that span the upgrade. Whoever has read a data folder can decipher cursors even after the secret is replaced.

At version 1 the key must stay the secret, since any node may be of 305d4910, which reads every other number as a place or as the end. So the old odds remain if the secret is replaced before `upgrade`. To close that too, every such scan would have to be refused until then. `version-1-misreads-a-cursor.py` picks an unlucky secret, and is expected to fail. A cursor that is taken to another cluster, such as a restored one, gets the error with those odds too.

During an upgrade from 305d4910, such a user's cursor from an old node gets the error on a new one. An old node reads the usual new cursor rightly, but took the rare exact one for the scan's end, which was a new wrong answer. So no exact cursor is given while the cluster's version is 1. Such a page gets an error, and the same cursor works with a larger `COUNT`. Two other cures were not taken. An old node refuses only what is no unsigned 64-bit number, which clients cannot keep. And accepting unaligned places during an upgrade would bring back the odds of one in 64.

**Tests.** `LostCursorTest.oneOfAnotherKind`, `CursorCipherTest` and `CursorKeyTest`.
