# B255: a `SCAN` missed most keys if its user's rights changed meanwhile

**Found by** an independent test: 12 of 12 scans ended with cursor 0, and lacked 760 to 980 of 1,000 keys.

**Cause.** A user who may not read every key gets its cursors enciphered. After a change of rights, an enciphered cursor was read as a plain one, or the other way round. The result was nearly always beyond the last key, which the coordinator took for the scan's end.

**Fix.** A cursor beyond the last key gets `-ERR invalid cursor`. One enciphered cursor in 64 looked like a plain one, so `CursorCipher` gives that of an earlier place instead, and refuses any that looks plain. A cursor of a range and one of an ordinary scan are told apart [likewise](bug-256-range-starts-over.md).

**Not chosen.** A marked form of cursor, which a node of the former release would misread during an upgrade.

**Cost.** Such a scan has to begin again.

**After the secret was replaced,** one old enciphered cursor in 64 still named a wrong place. Ending pages only at multiples of 4,096 made that one in 262,144. No such test can make it none: a cursor is one double, which is how node-redis keeps it, so among enough keys two accept the same number.

So the key no longer changes. A `CursorKey` is drawn before the first user is made, or just after `upgrade`, and is kept among the users under a name that no client can set or see. Its cursors lie above 2^53, where none of the secret's do, so each kind is refused in place of the other. A page that passes no aligned place gets an exact cursor, above 2^54. That costs one more change in the directory, and an error for scans that span the upgrade. Whoever has read a data folder can decipher cursors even after the secret is replaced.

A cursor that is taken to another cluster, such as a restored one, gets the error with the odds above.

**At version 1** the key must stay the secret, since any node may be of 305d4910, which reads every other number as a place or as the end. So one cursor in 262,144 still skipped keys if the secret was replaced before `upgrade`. A script that picked an unlucky secret showed it.

Now a node at version 1 reads only the cursors that it has given since its start, and replacing the secret restarts every node. It keeps the latest 16,384 that have not come back, and as many that have. An old cursor passes only if it equals one of those, which is at most one chance in 2^37. These cursors need no alignment, so pages of a crowded slot no longer get an error. One remains for a page whose every place enciphers to a plain-looking number, since an old node would take an exact cursor for the scan's end. The same cursor then works with a larger `COUNT`.

**Its cost.** Until `upgrade`, such a user's ordinary scan gets `-ERR invalid cursor` if it changes nodes, as behind a balancer, or spans a restart. The Java client [keeps to one node](bug-404-keys-during-an-upgrade.md), but that of 305d4910 does not. Scans of a range that the user may read whole are not affected.

**Not chosen.** To refuse every such scan until `upgrade`. And to keep a fingerprint of the secret in the folder, and refuse only after a change: 305d4910 keeps none, so a secret that is replaced together with the release would go unnoticed.

**Tests.** `LostCursorTest.oneOfAnotherKind`, `CursorCipherTest` and `CursorKeyTest`.
