# B380: clients that kept reading were closed, and redis-py ran their writes again

**Found by** an independent test, with no fault. Forty threads each pipelined one `INCR` and 400 `GET`s of 100 KB. Counters held 2 or 3.

**Cause.** Each connection could run 32 MiB ahead of its reader, however many did. About ten filled the clients' memory, and the node closed the largest.

**Fix.** While clients hold an eighth of their memory, a library's commands go on only when all its replies have left. Each then holds a few MiB. A connection with no handshake keeps its 32 MiB, since it hears of a close and resends nothing unseen.

**Cost.** On a crowded node, large replies go in steps of about 1 MiB.

**What remains.** By that arithmetic, some 150 such readers at once still fill the default heap's share, and one is closed. `many-readers-run-twice.py` shows it with 400, and is expected to fail.

**Test.** `ClientTimerTest.onACrowdedNodeALibrarysCommandsWaitUntilItHasTakenItsReplies`.
