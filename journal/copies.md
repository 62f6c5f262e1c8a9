# Clients' copies, and replies that wait behind others: designs that lost

**None of this is in the product,** though [stalls.md](stalls.md) later built some of it in another form. After all nodes had paused for 1 s at 41,000 a second, no design here had the p99 back within 3 s.
The best was merged, and was taken out again with [credit](credit.md), when the two together collapsed in three runs of three. That entry has the figures and the commits. [refusals.md](refusals.md) describes today's socket.

All trials here ran on top of credit, which may itself have caused their low rates. So they say little about the same changes on top of the windows.

## The problem

A client resends after 100 ms of silence, to another node. A pause of 1 s leaves 50,000 requests open, and so half a million tries a second. A refusal is nearly free. What costs is a try that is admitted although its transfer is done.

Three nodes at 8,000 a second, 1 s after such a pause, with [credit](credit.md) and the old socket: 25,000 requests a second were coordinated, 12,600 of them copies, on four of six cores. Two things in the socket seem to add to that.

- Shed connections share a fixed 768 unanswered requests. So the rate is 768 divided by the time to a reply, and late votes narrow it again.
- A socket rests after refusing. What stands in it for a second has been resent ten times when it is read.

## On real processes

12 nodes and 256 shards on 32 cores, of which the host took 2, at 41,000 a second. One cluster, one trial each, and **no audit**. Each row has the thousands of commits in the five seconds after the pause.
The warm-up had collapsed, and some trials may have begun in the last one's backlog. *Room* means that a socket is always read, and may add requests while the coordinator's queue is short.

| Design | Commits | Copies among those coordinated |
|---|---|---|
| The old socket | 23, 27, 30, 27, 26 | 35% |
| A budget of 3,000 | 22, 39, 33, 27, 32 | 39% |
| A budget of 256, always read | 23, 27, 34, 32, 30 | 41% |
| Room, up to a queue as long as the credit | 8, 14, 29, 24, 23 | 38% |
| That, with no look-ups | 16, 17, 22, 27, 30 | 23% |
| That, with a target of 4 ms for leaders' queues | 23, 34, 22, 25, 25 | 31% |
| That, with 16 ms | 19, 25, 25, 19, 26 | 46% |
| That, with the coordinator's own thread judged at 8 ms | 19, 36, 30, 31, 27 | 47% |
| **Room for a quarter of the credit; old input is refused unparsed; early answers at 200 ms** | **39, 38, 53, 39, 39** | 37% |

The last row also shed every client at once after a stall. That part was left out, since it would refuse a client that never resends. The row has four changes, and their gains by themselves are not known. Overload at three times the peak was not run again.
It about kept up with the load, and did not work off the backlog. To merge it on one trial was a mistake: it removed the bound on refusals, and was never run against the old socket alone. The switches are in the commit "coordinator: spike of cures for copies, with switches".

In virtual time, at 60% of the peak, every such design had the p99 back 2 to 2.5 s after the pause. So that simulation could not rank them.

## Wrong guesses

- That answering sooner would help, since replies keep their order. With early answers at 60 ms, three slow nodes answered most requests early, each came back as a copy, and they never recovered.
- That refusals multiply the tries twentyfold, since a client resends 5 ms after one. A refusal waits for the earlier replies of its connection, so a backlog came round every 55 to 100 ms in any case.
- That a busy machine could rank designs. With a load average of 100, even the calm seconds had a p99 of 1 s.

## What is left

In a backlog every transaction looks its id up first. From the totals of one trial, that costs about 110 µs, or a quarter of a commit, since at 256 shards nearly each look-up has a confirmation of the leadership to itself.
Neither answer needs one: a committed outcome stays true, and "not found" is only advice. That is a new request in the shard's model, and is the next thing to try. The commit "participant: spike of look-ups without a confirmation (unsafe, a bound)" has not been measured.

Joining a copy to the open request with its id was not built. A copy goes to another node, so it needs forwarding, which [lost before](gathering.md). Serving the newest ids first was not tried either: the benchmark's dated ids tell only the second.

## Replies behind a shard that is out

In virtual time, with 12 nodes at 7,000 a second, the hottest leader's node is gone for 1 s. About 60% of the transfers do not need it.

| Answered early, for clients that resend | Transfers answered a second, in the outage's second half | In the half second after it |
|---|---|---|
| Nothing | 0 | 3,800 |
| Requests for a shard without a leader | 0 | 4,800 |
| Any request after 50 ms, while a shard has had none for 200 ms | 4,300 | 800 |
| Any request after 50 ms, always | 4,000 | 5,200 |

The second row was a surprise. Reads and look-ups on sound shards wait for keys that are in doubt, and one of those blocks a connection just as well.
The third row was built, and went on for 1.5 s after the outage. It does not depend on credit, and is worth trying on the windows. It never ran on real processes. To do it always would refuse requests in every short election.

A shard that is slow but has a leader can have no such rule. A read of it cannot be joined to an earlier one, so if each were answered early, none would ever succeed. That needs replies in any order, or a move of the lead.
