# A backlog has to drain

**Problem.** Once any hiccup made waits pass 100 ms, the cluster never caught up. [The first gate](overload.md) refused the excess and stayed behind.
Its marks showed refusals at 70,000 to 120,000 a second, for 15 s after a pause of 300 ms.

No test could show this, since none had both real shards and finite processors. So `store/proof`'s `load` package runs the real connections, coordinators
and participants in virtual time: 12 nodes of two threads, 256 shards, the benchmark's clients, and an estimated cost for each input (about 370 µs a transfer).
At the first try, a leader lost for 150 ms at 46% load ended in collapse. Its hot accounts then began at their floors. They now begin as after half a minute, which is easier.

## What fed the backlog

1. Up to 300 ms of work got in before a window closed. It then held keys, and waited in every thread's queue.
2. Replies keep their order, so one slow transfer has everything behind it resent. Most copies are of transfers that are *done*. They queued for the hot shard
   like new work, and held up their own connections in turn.
3. A slow leader was probed at every tick, by every coordinator, for every shard: over 300 messages for each answer at the worst.
4. Each refusal came back 25 ms later.

## The design

- **Windows move with each answer**, as TCP's do: one for the cluster, freed by a request's *first* vote, and one for each shard. So they are never much wider than their use,
  and a stall leaves its backlog at the gate. Late is twice the best delay, plus 25 ms.
- **A slow disk is not a queue.** While votes are late a probe is timed. If that is prompt, the window widens.
- **A copy looks before it queues**, and needs a place only at its id's shard. All requests look while one in 16 turns out to be a copy, or while any is 70 ms old.
- **A queue is cut only if its length and its waits both grow** while it is being served, and its window is not widening; or after 2 s of that service. Only clients above their share are refused.
- **Refusals are paced:** 20 ms, or 5 ms for each refusal per admitted request if that is more.
- A node that answers for any shard is not chased for 400 ms, and a search asks twice and then every 100 ms.

The `crowded` checks run all this with tiny windows. They caught two planted mistakes: places kept after a look (in 69 runs), and a look taken for a commit (in 3,566).

## In virtual time

One seed; rounds of 7 ms; processors half as quick as real ones, at half the rate. The load is given for the busiest thread; the mean is a third less.
Both columns have the same participant, with [held answers](hot-keys.md). The longest wait, and when the p99 was back under 50 ms:

| Load | Fault | The first gate | Now |
|---|---|---|---|
| 75% | The hottest leader is gone for 200 ms | 1,376 ms; 2 s | 373 ms; 1 s; no refusal |
| 75% | The same for 400 ms | Collapse to an eighth of the rate | **1,276 ms**; 2 s |
| 71% | Every thread stops for 300 ms | Collapse to a sixth | 707 ms; 1.5 s |
| About 90% | The hottest leader is gone for 150 ms | Not in 3 s; 57,000 refusals in the last half second | **Not in 3 s**; 5,000 |

The hottest shard's thread is the limit. It must work off its own backlog with what it has to spare, and looking ids up takes about a tenth of it. `BacklogTest` keeps three such cases.

## On real processes

Four nodes of one thread and 64 shards, on seven cores that other work shared. The threads saturated at about 9,000 transfers a second in the quietest minutes, and near 2,000 in the worst. Every audit passed.

At 5,500 a second, all nodes were paused for 300 ms, and later one for 400 ms. The longest wait was 448 ms, and each time the next second was normal. At 8,000, with no room to spare, the cluster stayed behind.

| `--overload`, 10 s | Load average | Peak | Kept | Normal after |
|---|---|---|---|---|
| yielding, before the last fix, which made refusing begin sooner | 14 to 20 | 8,487 | **62%** | 1 s |
| yielding | 70 | 2,258 | 83% | 5 s |
| yielding | 50 | 3,840 | **53%** | 6 s |
| stubborn | 62 | 2,486 | 169% | 7 s |

Only the first says much: in the others, the neighbours moved the peak. **The aim of 70% is not shown.** Stubborn clients no longer keep the cluster down.
Yielding ones lose answers that do come: at about 90 ms a reply is often beaten by the refusal of its own copy.

## Tried, and wrong guesses

None of these was committed.

| Idea | What happened |
|---|---|
| Refuse four times later at a slow shard, since a client that waits resends less often | Worse: a p50 of 532 ms a second after the fault, against 59. One waiting request has its whole connection resent |
| A slack of 10 ms | Best in virtual time. Real rounds take longer than that when all is well |
| Half the slack while a queue stands | On a busy machine the real cluster fell to 2,148 a second, from 6,352 |
| Judge by the least of the recent delays | Threads' queues were over twice as long in overload, and a fault drained no sooner |
| Put up with any delay that the narrowest window does not cure | Coordinators outbid each other. Now throughput must have fallen too, and the delay be far above the target |
| One target for all windows | The coordinator that saw a millisecond more starved. Narrow windows now bear more |
| Stop reading from a refused connection | Not built. A coordinator with few clients would idle while they rest, and holding the refusal paces them as well |

Joining copies at one coordinator was built, and [lost](gathering.md).

## What the front costs

A profile under refusals gave 24 µs to reading RESP for each request that was served, and 4 to its fingerprint. A short request is now read from one copy of the buffer, the digest is cloned and fed once,
and a write that succeeds at once gets no listeners. In a warm loop, reading, parsing and fingerprinting a transfer fell from 1.6 µs and 2,200 bytes to 1.0 µs and 2,080 (three rounds each).
That matters for refusals, and little otherwise. **The gain on a cluster was not measured**, for want of quiet cores, so the aim of 40 µs a transfer is not shown.

## Left open

- Once refusing begins, the order of arrival is lost. The longest wait is then nearly as long as the drain.
- Where all threads are starved and a first vote takes 35 to 45 ms, windows sit at their least, 16 for each coordinator, and may waste some capacity.
- Requests that wait for one key keep others out of that shard, at that coordinator, for up to 100 ms.
