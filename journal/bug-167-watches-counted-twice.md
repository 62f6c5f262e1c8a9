# B167. Clients that watched the same keys again were closed for memory that they did not hold

**How it showed.** Each of 40 clients sent one `WATCH` of 100 keys 160 times, as a loop that polls does. The node counted 520 MB, and closed nine of them. An independent test of the clients' side found it.

**Cause.** The accounts of [B51's fix](bug-51-multi-queue.md) added the bytes of every `WATCH`, though a key that is watched already is not kept again.

**Fix.** The socket counts each watched key once, and no more keys than a connection may watch.

**Test.** `FrontDoorTest.aKeyThatIsWatchedAgainIsCountedOnce`.

**Cost.** The socket keeps a set of the watched keys.

**Review.** An independent test broke the first fix, which also counted the keys of a refused `WATCH`. Short keys filled the set, the long ones of the next went uncounted, and 1,840 idle clients ran a node out of heap.
A refused `WATCH` now counts for nothing (`FrontDoorTest.aRefusedWatchDoesNotHideTheKeysOfTheNext`).
