# B404: the Java client's `keys` threw during a rolling upgrade

**Found by** an independent test of the fix of [B255](bug-255-cursor-after-a-grant.md). For a user who may read a part of the range, 85 of 208 calls got `ERR invalid cursor`.

**Cause.** A new node refuses the enciphered cursor of a node of 305d4910. The client may ask another node for each page, and never began again.

**Fix.** It sends the pages of a scan to one node, for as long as that answers them. If a cursor is refused all the same, it begins again, up to 20 times. That also covers a change of the user's rights. Through a rolling upgrade of real nodes, none of 208 calls failed.

**A failed attempt** compared the whole error with its first words, and its test's fake node sent just those. An independent test on real nodes showed that it did nothing.

To begin again was not enough by itself: a scan of many pages could fail each time while releases were mixed.

**Cost.** A call takes longer if its node fails meanwhile.

**Tests.** `BlockedKeyTest.thePagesOfAScanGoToOneNode` and `aScanWhoseCursorIsRefusedBeginsAgain`.
