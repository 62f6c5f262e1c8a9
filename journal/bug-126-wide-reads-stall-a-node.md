# B126: reads across many shards stall a node long after their clients have gone

This bug is partly fixed: the heap is no longer exhausted, but the stall remains. An independent review found it. It shows at faa236d too.

**How it shows.** For 15 s, 400 clients pipeline `MGET`s of 96 values of 16,000 bytes, one on each shard of a single node, and then leave. The node did not answer a `SET` of another key in the next 33 s.
Under a like load it served a read again after about 80 s. We saw no wrong answer and no crash, but `docs/wire.md` allows only a delay of a few seconds. With values of one byte and 200 clients there was no delay.

**Cause.** An attempt that was undecided for 200 ms made each of its parts ask all the others, which is 9,120 questions for 96 parts, and they asked again until it was decided.
One dump had 590,000 such questions and answers, and another 1.2 million. The decisions wait behind them, and a node whose threads are congested reads no socket.

**The first fix.** A part's wait, before it first asks and between askings, is multiplied by one for every eight fellows that it has yet to hear from. Nothing changes for attempts of up to nine parts.
Both tests of `WideAttemptTest` fail without this. With it and the fix of [B127](bug-127-large-reads-on-one-thread.md), the `SET` was answered after 4 s and 1 s in two runs of the script.
In the first we counted inputs, and the questions were never among the costliest. We did not run the script with either fix alone.

**Cost.** If the decision on an attempt of 96 parts is lost, and its coordinator is not suspected, its keys are held for 2.4 s instead of 200 ms. A suspicion, a new leader and a wound still start
the asking at once, but questions that get no answer are repeated up to twelve times later.

**A second route.** An independent test of that fix restarted one of three nodes under `MSET`s across 256 shards, and in two of three runs no node answered for over a minute. A new leader, or one that suspects a coordinator, asked about all its attempts at once.
A shard now asks about one wide attempt at a time, and about the next once that is decided, or after one patrol for every eight fellows that it has asked. `WideAttemptTest.newLeadersAskAboutOneWideAttemptAtATime` fails without that. The first form of that fix always waited, and a second test found that it kept keys locked for up to 78 s on an ordinary cluster of 16 shards (`andAboutTheNextAsSoonAsThatIsDecided`).

## With a small heap

**How it showed.** After those fixes, a node with a heap of 512 MiB and 30 s of the same load still ran out of heap, or answered nobody for over 20 s. It passed on many quiet cores, and failed on few or busy ones.

**Causes.** We took heap dumps, and charged each object to the machine or queue that reached it. There were three causes.

1. *Closed clients were not counted.* A client that was closed for memory left the budget at once, but its requests stayed until its thread had closed the socket and stopped the connection.
   A busy thread did that late, and meanwhile parsed new pipelines into the room that seemed free. One dump had 412 MiB of parsed requests under a budget of 128 MiB: 162 in sockets, 150 in inboxes and 100 in connections.
2. *Votes logged what they had read without asking for room.* A read across shards logs its results, up to 64 KiB on each shard. Room was reserved only to load a value, and a value is loaded once for all its readers.
   So each of 96 shards logged a mebibyte at a time, which was counted only afterwards. The dump of a node that died had 98 MiB of uncommitted entries, and 68 MiB more in the shared log's buffer.
3. *Requests waited for nobody.* A request in a coordinator's queue ran even if its connection had closed, and new clients waited behind it. On one core these were about two in five of all that ran.

**Fix.**

1. `Clients` counts a closed client until its machines have stopped. While that takes the total over the budget, sockets parse nothing, except a kibibyte for a client that holds next to nothing.
2. A leader reserves room before it logs a vote that shows large values. Without room it votes `BUSY`, which aborts the attempt and is answered `-TRYAGAIN`. A fetch also takes on no more than an eighth of the
   shard's even share of the pool, so that work waits its turn instead of being refused.
3. The front door tells the coordinator of each closed connection, and the coordinator refuses what that client has in its queues. No shard has heard of those requests. Requests that have begun go on as before.

**Result.** Before, the node ran out of heap on three cores, and on one core answered nothing within the 20 s that the case allows. Now the `SET` was answered after 3 s on three cores, and after 3 to 15 s in six runs on one core.
No node ran out of heap, and in the last four runs at most 302 MiB were left after a full collection.

**Cost.** We ran 10, 50 and 200 clients that each asked for one such `MGET` at a time, for 12 s on three cores of a shared machine, once each. With the standard heap, 1,592, 2,374 and 1,970 reads were served before, and 1,221, 1,829 and 1,947 after.
With 512 MiB, 1,131, 1,688 and 831 were served before, and 1,185, 1,302 and 952 after. So wide reads of large values may be a quarter slower. While a node is closing clients for memory, all but small requests wait for that.
A write that still waits in a queue when its connection is closed or reset no longer runs, which a broken connection always allowed. `Store.Departure` is a new type, which never leaves a node.

**What failed.** The reservation alone, without the smaller fetches, was safe but wasteful: a read is refused if any of its 96 parts is, and with 512 MiB only 254 reads of the 200 clients were served.

**Not covered.** A client that has closed before any reply was written looks like one that has [half-closed](bug-50-half-close.md), so its first request still takes its turn. This load leaves about a thousand of those.
On a single core they kept the node busy for about 35 s more, during which most `SET`s took under 3 s and about one in four over 5 s. The checker does not send departures, and reaches the same refusal through the queues' patience.

**Tests.** Each of these fails without its part of the fix.

- `ClientSocketTest.onlySmallRequestsAreParsedWhileAClosedClientStillHoldsTheMemory`.
- In the participant's `SharedMemoryTest`, `leadersLogNoMoreOfWhatTheyReadThanTheNodeHasRoomFor` and `andLeadersThatKeepToTheirSharesServeThemAll`.
- In the coordinator's `SharedMemoryTest`, `theWaitingRequestsOfAClientThatHasGoneAreRefusedAndNoOthers`, and `FrontDoorTest.theStoreIsToldOfAClientThatHasGoneButNotOfOneThatHasFinishedSending`.

**Review, and what remains.** An independent test ran eleven crowds on heaps of 256 to 512 MiB. No node died, and no answer was wrong. But the stall remains: with the standard heap and 256 shards, `SET`s still waited over 5 s for 66 to 70 s after the readers had gone,
as they did before this fix. So they did with values of one byte. The likely cause is the first requests that are described above, in queues that are bounded by weight and not by time. To bound them by time is the fix left to try.
`known-issues/run B126` runs [wide-reads-stall-a-node.py](../known-issues/scripts/wide-reads-stall-a-node.py), which is expected to fail. It now goes on asking after a first answer, which can come by luck.

The same test found one more cost. Values that a vote logs now count twice against the pool, up to 64 KiB for each shard. With a heap of 512 MiB, a transaction that examined 71 MiB and returned 15 MiB of that is now always refused.
