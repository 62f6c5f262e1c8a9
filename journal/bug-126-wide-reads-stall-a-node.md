# B126: reads across many shards stall a node long after their clients have gone

This bug was fixed in three steps, of which [the last](#the-crowd-that-had-gone) ended the long stall after reads. [A fourth](#writes-too) ended that after writes. An independent review found it. It shows at faa236d too.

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

**Review.** An independent test ran eleven crowds on heaps of 256 to 512 MiB. No node died, and no answer was wrong. But the stall remained: with the standard heap and 256 shards, `SET`s still waited over 5 s for 66 to 70 s after the readers had gone,
as they did before this fix. So they did with values of one byte. The likely cause is the first requests that are described above, in queues that are bounded by weight and not by time.

The same test found one more cost. Values that a vote logs now count twice against the pool, up to 64 KiB for each shard. With a heap of 512 MiB, a transaction that examined 71 MiB and returned 15 MiB of that is now always refused.

## The crowd that had gone

**Cause.** When the last reader had left, the node still had 3,600 connections that looked open, with 376 MB unread in the kernel. A client's close waits behind the data that it has yet to send, so only a reply finds it out.
The node paid twice before that reply. It parsed each client's whole pipeline, as far as the clients' memory allowed, which kept its threads and its collector busy. Then the first read waited for its turn, among up to 550 at one coordinator, and ran.
So it got rid of about 50 connections a second, and a new `SET` waited behind them.

**Fix.** A read of 32 keys or more is *wide*.

1. A wide read that has been its client's next request for 4 s without getting a turn is answered `-TRYAGAIN`. No shard has heard of it. The wait is by the clock, since ticks come late on such a thread. A client that has gone answers with a reset, which ends the rest of its work.
2. While clients hold an eighth of their memory, a socket with an unanswered wide read parses no further input. What one read of the socket brought is still parsed whole.

**What failed.** Neither part is enough. With only the first, `SET`s still went unanswered 29 s after the readers had gone, when we stopped watching. With only the second, they did so after 43 s.

**Result.** The case in `known-issues/` passed, and has left. The table has one run of each load, with 400 clients for 30 s and 256 shards. It gives the time from the last reader's leaving to the end of the last `SET` that got no `OK` within 5 s.

| Load | Before | After |
|---|---|---|
| 256 values of 16,000 bytes, three cores | 40 s, and 66 s in the review | 5 s |
| The same on two cores | 70 s in the review | 11 s |
| The same with a heap of 512 MiB | | 5 s |
| The same on three nodes of 512 MiB | Up to 32 s in the review | None was late |
| The same values on one shard | 20 and 55 s in the review | None was late |
| Values of one byte | 63 s in the review | 11 s |
| A `PING` first, and other keys in each read | | None was late |
| Reads of 31 keys, which are not wide, on two cores | | 6 s |

**Cost.** A living client's wide read is now refused where it would have waited for over 4 s for a turn, and on a crowded node its pipeline is taken in more slowly. `docs/wire.md` says both.
A hundred clients that each pipelined a hundred reads of a hundred keys, and read the replies, had all 15,000 served on two cores.

**Not covered.** Others are still delayed while such a crowd is there, and for up to about 11 s afterwards. An independent test found no deadlock or wrong reply among living clients, but that a crowd of wide `MSET`s still stalls a node for 17 to 33 s after it has gone.
That was fixed later.

**Tests.** `WideReadsTest.aCrowdsWideReadsAreRefusedOnceTheyHaveHadNoTurnForFourSeconds` fails without the first part, and the other three tests there guard what must still wait.
`ClientSocketTest.onACrowdedNodeWhatFollowsAWideReadIsParsedOnlyOnceThatIsAnswered` fails without the second.

## Writes too

[The time limit for every request](request-deadlines.md) replaced the rule for wide reads, and a crowded node now stops parsing behind a wide write as well.
With 400 clients that pipeline `MSET`s of 256 keys and leave, a `SET` of another key failed for 8 s afterwards before these changes, and not once after them. That is one run of each, and the script has missed the stall before.
`DeadlinesTest` and `ClientSocketTest` cover both rules for writes.
