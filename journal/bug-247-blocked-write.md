# B247: a long pipeline of redis-py ran its `INCR`s three times

**Found by** an independent test, on a healthy cluster: of 60,000 pipelined `INCR`s, 1,066 had run twice and 310 three times.

**Cause.** A socket stopped reading at 2,048 unanswered requests, and read ahead only once its replies had backed up, which small ones never do. The kernel wakes a blocked writer only when megabytes have drained. That took over 5 s, so redis-py reconnected and sent everything again.

**Fix.** A connection whose library times its writes (`ClientTimer`) is read ahead at once, while all clients together hold less than half of their memory. If the node had no room, and could not work off 4 MiB in 2.25 s, it refused what it had read, so that the write went on. [B486](bug-486-asyncio-pipeline-runs-again.md) replaced that rule.

**Not chosen.** Reading ahead for everyone. Two bulk loads would fill the clients' memory, and one would be closed; and a backlog that is left unread is what makes overload cheap.

**Cost.** Memory, up to an eighth of the heap. A redis-py that is told to give no name is not recognised.

**Test.** `ClientTimerTest.aClientThatTimesItsWriteIsNotLeftBlockedInIt`.
