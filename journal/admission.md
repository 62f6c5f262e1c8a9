# Admission control that recovers from a backlog

This replaces the rule for refusing in [draining.md](draining.md) and [overload.md](overload.md). **A short stall no longer feeds itself on the Xeon. The floors for stalls and for stubborn clients are still missed, and a saturated machine can starve its hottest accounts.**

All runs have 256 shards × 3 in 12 processes, Zipf 0.99, a million accounts and 128 shared connections, on the two machines of [rounds.md](rounds.md). They are on the Xeon unless they say otherwise. **Each choice rests on one run of each option.**
The first run after the machine had been idle was often much slower than the next, which we noticed late and have not explained.

## The problem

After every node was paused for 300 ms at 41,500 transfers a second, the cluster never caught up. A connection replies in order, so one late answer makes its client resend everything behind it. Counters, profiles and heap histograms showed six causes.

1. The old rule let refusals wait for up to 500 ms, to pace clients. Each such wait caused five resends.
2. Votes were allowed 25 ms more than twice their best time. The wait for a hot account is several votes long, so a tenth of the requests took over 80 ms, and held up their connections.
3. Tens of thousands of parsed requests waited on each node. Collections then paused for 20 to 50 ms, several times a second, which no limit on concurrency can cure.
4. Reads were never refused, so their resends grew without bound.
5. Reads that waited for a hot key counted against their shard's limit and lowered it, so that transfers were refused on a shard with room to spare.
6. The load generator itself stalled, on page faults, while its heap grew with the backlog. Its nodes were then idle. This may have spoiled earlier measurements of overload too.

## The design

- `AdmissionControl` is an adaptive `ConcurrencyLimit` with an `AdmissionQueue` before it. There is one such pair for the cluster, one for each shard, and one for reads of a single key.
- A queue that is long and keeps growing is overload. The clients that wait long in it are *shed*: their requests wait 20 ms at most, in every queue. A bulk load makes a long queue that does not grow, so nothing has to guess what kind of client is sending.
- A shed client's `TXN` is answered `-INDOUBT` 40 ms after it began, and goes on to its end. One slow account then no longer holds up a whole connection.
- While a client is shed, its socket keeps only a few dozen requests, and refuses the rest at once. Such a refusal is a count, and no object outlives the read.
- A thread refuses about 40,000 requests a second at most. Beyond that it reads more slowly.

Nothing knows the benchmark's timeout of 100 ms any more, though the waits of 20 and 40 ms were chosen with it in mind.
`coordinator.refines.shedding` runs these classes with small limits against the store's model. It found a planted `-TRYAGAIN` in place of the early `-INDOUBT` in 2 s. The socket is outside the checked machines, and has `SheddingTest`.

**It is not much simpler.** Eleven classes became six in the coordinator and two at the socket. `LatencyTarget` is the old estimate of delay, unchanged. We did not build a single limit for everything, because
`OverloadTest` demands that a hot or dead shard hold up nobody else. There is no interface with two implementations.

## What was tried

| Step | After a pause of 300 ms at 41,500 a second |
|---|---|
| The old design | Never recovered; 3 s behind |
| Refusals after 20 ms | Never recovered; 1.3 s behind |
| And 8 ms of slack for a vote, not 25 | Recovered in 4 s. A second run collapsed while it warmed up |
| The new queue, and the socket refuses `TXN` calls when the queue is full | Collapsed while it warmed up. Requests piled up in the connection, where the queue did not see them |
| The socket bounds all its unanswered `TXN` calls and reads | **Recovered in about 1 s** |

| Step | Clients that never give up offer 60,000 to 66,000 a second |
|---|---|
| No bound on refusals | 33,000 commits a second, beside 2.2 million refusals |
| 40,000 refusals a second for each thread. **Kept** | 53,000 |
| 12,500 for each thread, and 14 ms of slack | 48,000, with elections |
| The coordinator widens a socket's limit as time passes | 27,000 to 42,000, on a machine that may have been slow. The limit lapsed, and 37,000 requests were parsed on one node |
| The socket widens it with its replies. **Kept** | 58,000 with 16 requests for each permit. With 8 it was 25,000, in a first run after idling |

| Step | Clients that accept a refusal offer three times the peak |
|---|---|
| Without early answers | 34% of the peak was kept. Refusals took 415 ms, so each request was sent four times |
| With them. **Kept** | **79%** of a peak of 48,900. Refusals took 69 ms, and the limits held again within 1 s |

Commit de1a447 has two losers behind system properties. One is a lower target for a shard's votes. In the other, a read that has waited for 25 ms joins its key's queue, so that the adds drain.
That ended the starving of reads, but the hottest account's transfers then waited 15 s, against 1 s without it (50,000 a second, with a pause).

## Results at 6884258

One run of each on the Xeon. Every audit passed.

| Run | Result |
|---|---|
| `bench --accounts 100000000 --rate 41500 --time 10m` | 40,299 commits a second at 477 µs, with nothing unanswered and no elections. The p99 was 25 to 44 ms in 55 of 60 windows. **It is outside the limits:** three stalls of up to 4.4 s made the whole p99 384 ms. It recovered from each, where d12206f fell behind for good. There were 14,000 slow syncs, so the disk may be the cause; we did not trace it |
| `bench --rate 41000 --fault kill-leader,pause --faults 2` | Kills stalled requests for **828 and 1,150 ms**, against a floor of 500. The second stall came when the victim returned. Pauses stalled them for 302 and 524 ms. The p99 was back within 2 s, but was over 50 ms again in 17 of 74 later seconds |
| `bench --rate 50000 --time 8s --overload=stubborn` | **34%** of the peak was kept, and it had not recovered 15 s later. Refusals took 1.2 s, so the budget for refusals probably causes resends at this backlog |

The 79% with clients that accept a refusal was measured just before the last changes to how growth is judged.

On the EPYC, `./piecewise bench --rate 20000,30000 --warm-up 35s --time 12s` ran alternately, three times each. The table gives the p99 in ms, and a star marks a run within all the limits.
The two comparisons ran on different hosts, and both hosts sometimes took CPU away. d5f06d2 has kinder clients, with a connection for each read.

| | 20,000 | 30,000 |
|---|---|---|
| d5f06d2 | 55 / 47 / 58 | 3,545 / 830 / 213 |
| 6884258 | 42 / 48 / 44 | **13,238 / 8,405 / 12,698** |
| 6884258 with twice the target for a shard's votes (not kept) | 31\* / 24\* / 31\* | 62 / 219 / ∞ |
| 6884258 beside that | 28\* / 29\* / timed out on a starved host | 51 / 181 / timed out |

So at the edge of a machine's capacity the new design can be **worse in the tail** than d5f06d2. The hottest accounts waited longest. We think that their transfers are refused again and again by their shard's limit, while fresh ones pass.

## Wrong guesses

- That reads of hot keys were cheap bystanders. Under load they are the slowest requests. A debit that waits makes every later vote on its key count as told, so a read may find no certain moment for 500 ms.
- That stalls with idle servers were a fault of the service. Some were, and some were the load generator's.
- That a limit could lapse once the coordinator had stopped refusing. It stops because the socket is refusing for it.

## What an independent review found

It read the change, and found no lost, doubled or reordered reply. It found that reads of one blocked key kept out all other reads, that heavy writes could starve reads, that a client without `TXN` calls could be shed, that a socket's
pause had no bound, and that bulk loads of `TXN` calls could now be refused. All are fixed, except that a load can still be refused if it is run again with the same ids, or fills the queues' memory. The fixes and the early answers have had no second reader.

`requestsThatWaitForOneKeyDoNotShutItsShardForLong` now uses writes, since reads no longer count against a shard. The review judged that weaker, so a new test demands that a read pass 128 blocked ones. The existing cases of `OverloadTest` and `BacklogTest` are unchanged.

## Left open

- One connection still cannot carry 20,000 transfers and 5,000 reads a second: the p99 was 609 ms for transfers and 5,902 for reads. All of it runs on one thread, which is probably the limit.
- Overload from reads alone is only slowed, and never shed.
- A restart of all nodes under load, and clients with other timeouts, have not been measured.
