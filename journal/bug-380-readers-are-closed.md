# B380: clients that kept reading were closed, and redis-py ran their writes again

**Found by** an independent test, with no fault. Forty threads each pipelined one `INCR` and 400 `GET`s of 100 KB. Counters held 2 or 3.

**Cause.** Each connection could run 32 MiB ahead of its reader, however many did. About ten filled the clients' memory, and the node closed the largest.

**Fix.** A library that has sent a plain write is no longer closed without its replies.

- Its unsent replies are *owed*, and no eviction drops them. All that is owed may fill half of the clients' memory. Beyond that and [a reserve](bug-406-stalled-readers-block-the-others.md), a large reply becomes `-REFUSED`, or `-INDOUBT` for a write.
- If it is evicted for its requests, the node drops those that it has not parsed, refuses those that have not begun, and sends every reply. redis-py then gets [the line on which it gives up](bug-347-stop-reruns-a-long-pipeline.md). The node throws input away until the client closes.
- While clients hold an eighth of their memory, a library's commands go on only when all its replies have left.

With redis-py 7.4, nothing ran twice among 400 readers of 20 MB each, or among 150 writers of 12 MB each, of which 81 were evicted.

**What failed.** The last rule alone, which was the first fix. It moved the limit from ten readers to some 150.

**Cost.** On a crowded node, large replies go in steps of about 1 MiB. While some 30 such clients leave replies of 8 MB unread, the largest of the others are refused.

**What remains.** Memory is finite, and refusals take some. If unread small replies fill a further 128 MiB at the default heap, beyond what the kernel holds, a client that adds to them is closed. That was not reached with a stock client. `unread-small-replies-run-twice.py` reaches it with a small heap and small TCP segments, and is expected to fail. An eviction inside `MULTI` was, and is [B405](bug-405-eviction-runs-half-a-multi.md).

**Tests.** `NoResendTest.norAreLargeRepliesForACrowd` and `oneThatIsEvictedStillGetsItsReplies`, and `ClientTimerTest.onACrowdedNodeALibrarysCommandsWaitUntilItHasTakenItsReplies`.
