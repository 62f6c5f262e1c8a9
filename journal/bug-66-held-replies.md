# B66: replies that waited for earlier ones ran a node out of heap

**How it showed.** About 220 clients each pipelined 2,000 small reads and then one `MGET` of 7 MiB. The node died while it counted under 48 MiB for them.

**Cause.** A connection kept an early answer if it was within its allowance of 1 MiB *before* that answer, so it could hold 9 MiB. Nobody counted those bytes.

**Fix.** An early answer that would take the connection over its allowance is dropped, and that read is asked again once it is the oldest. What is kept counts
against the memory of all clients: `MeteredConnection` tells the socket.

**Test.** `FrontDoorTest.repliesThatWaitForAnEarlierOneAreBoundedAndCounted` fails if either half is missing.

**Cost.** A large read behind a slow one is done twice, and reads behind it that have not begun wait for it.

**Review.** An independent review reran the script, which passes. It read the dropping of answers for a wrong order or a read that is never asked again, and found neither. In a dump of a node under
400 pipelining readers, the connections held about 210 MiB, which is within the clients' part of the heap.
