# Stalls that feed themselves

This revises [windows.md](windows.md) and [refusals.md](refusals.md) in small steps, after [credit](credit.md) had lost. [The manual](../docs/overload.md) has the rules.

**After a pause of all nodes for 1 s at 41,500 a second, waits are back under 100 ms in 2 to 2.5 s, where they took 3.** Slow syncs leave under half of the backlog. A dead shard no longer stops the others' replies.
With a tenth of the machines slow, a large cluster still settles into a lasting storm of copies from half of its load.

## How it was measured

One cluster ran under `bench`, and read its switches from a file ten times a second. Each trial set them, paused all nodes for 1 s or added 20 ms to each sync for 3 s, and counted in the client and the nodes.
*Back* is the time after the fault until no half second had over 1% of its waits above 100 ms. That is laxer than the benchmark's 50 ms. **These runs were not audited.** The switches are in the commit "coordinator: switches and counts for trials of the door".

12 nodes, 256 shards and a million accounts on 32 EPYC cores, from three cold starts of each version in turn. The first run of the old rules lost 8 cores to its host, and is left out. Calm seconds cost 281 and 301 µs for a request before, and 296 to 310 after.

| Slow syncs | Back after, s | Open requests at their end | Waits over 500 ms |
|---|---|---|---|
| The old rules | 3.0; 2.5 | 91,000; 71,000 | 40%; 36% |
| The new windows, with the old door | 1.5 | 36,000 | 19% |
| And the new door, but for its budget of 4,096 | 2.0; 2.5; 0.5 | 38,000; 38,000; 4,000 | 23%; 22%; 0% |
| And a probe is prompt within 12 ms, not 6 | 1.0 | 17,000 | 3% |
| Or ids are looked up only while one in 6 is a copy | 1.0 | 20,000 | 6% |

| A pause of 1 s | Back after, s | From a send to its outcome, ms | Copies among the outcomes |
|---|---|---|---|
| The old rules | 3.0; 3.0 | 266; 192 | 12%; 12% |
| The new windows, with the old door | 4.0 | 396 | 15% |
| And the new door, but for its budget of 4,096 | 3.0; 2.5; 3.0 | 180; 119; 128 | 8%; 7%; 9% |
| **And sockets read 4,096 ahead, not 16,384** | 2.5 | 99 | 8% |
| And ids are looked up only while one in 6 is a copy | 2.0 | 63 | 2% |
| The third row, with 3 look-ups for a copy; with none | 3.0; 3.0 | 112; 234 | 2%; 3% |
| The third row, with no confirmation for "not found" | 2.5 | 182 | 3% |
| The third row, with a budget of 1 and of 2.5 windows | 3.0; 5.0 | 146; 281 | 16%; 36% |
| The third row, with prompt probes of 12 ms | 3.5 | 258 | 16% |
| The third row, and nothing gives way | 2.0 | 103 | 6% |

Single trials differ by a second, so only the larger gaps mean much. We ship the bold row with five look-ups for a copy. That very mix was not among the trials. It later ran on 100 million accounts, beside other changes, where bursts of slow syncs of 25 and 54 ms ended within 0.5 s.

One audited run of the shipped rules, with a larger young generation and other rounds, used `bench --rate 41500 --fault pause-all`. The p99 was back under 50 ms after 2.6, 2.4 and 2.0 s, and was over it again in 1 second of 15.
The longest waits were 2,206, 2,227 and 1,880 ms, where `bench` allows 2,000. Every request was answered.

## Copies come from the time to an outcome

A request has two tries at work only if a try stays unanswered for the client's 100 ms. A refusal that waits is harmless. An outcome that waits, or a try that lies unread, is not.
The shed clients' fixed budget of 768 was 120 ms of work on a fast node and 400 on a slow one, so shedding itself made the copies. On three nodes, a budget of 200 took them from 18% to 3%.
The budget now follows the window, which is fixed in time. The socket's refusals are bounded by that budget too, so they had to be raised: with the old bound, tries lay unread for 1.5 s.

Stubborn clients at three times the peak of three nodes left 71% of it, against 72% [before](refusals.md). That is one audited run, whose backlog had not drained by its end.

Joining a copy to its open request was not built, since a copy goes to another node. Refusing by age was not either: a socket that rests knows its input's age only to 100 ms.

**Look-ups make copies.** Ten for each copy sent over half of all transfers through two rounds at 8% of copies, which took them past 100 ms. But with none, a simulated cluster of 48 did not recover from a leader's death.
Three for a copy, and the rule of one in 6, did best there and on real processes. Both missed `BacklogTest`'s 9,600 answers a second, with 9,162 and 9,344. Five passes it, and was not tried in that simulation. Over three seeds that test gave 10,086 to 10,468, where the old rules gave 10,518 to 11,550.

## Slow syncs: ask the leader

A probe waits in both threads' queues, and for no disk. While probes are prompt, a first vote of up to 150 ms is timely. Otherwise the old rule holds, so unlike credit this can only widen a window.
On three nodes at 5,000 a second, once each, 64% of the waits were over 500 ms without it and none with it. A floor of 256 permits in its place kept a calm, cold cluster in copies.

## The windows ran away by themselves

Requests from shards' queues overdrew the window for transactions without a bound. It narrowed to its least, took the queue that they made for an unavoidable delay, and the shards' windows followed. In `OverloadTest` first votes so reached 300 ms with no fault.
That test's limit of 120 ms for users beside loaders had held by its seed alone. These are the users' p99s for five or six seeds:

| Design | ms |
|---|---|
| The old rules, near enough | 103 to 887 |
| A quarter of the window is kept from shards' queues | 487 to 1,143 |
| They overdraw it only while nobody waits for it | 766 to 1,225 |
| They overdraw it only while it gets no votes | 152 to 1,289: one coordinator kept 16 permits beside others with 200 |
| And a full window gains four permits in each tick with a timely vote | 112 to 168, but slow machines' queues doubled |
| **Or a window under 64 permits bears votes 20 ms late** | 93 to 230 |

So two seeds of six would still miss that limit. The wrong guess was that shards' windows of one permit were the cause.

## Giving way

Earlier rules asked whether a shard was out, and missed the requests that wait elsewhere for its keys. This one asks whether a later outcome is waiting. Where all is slow, outcomes come in order, and nothing gives way.

| Simulated | Before | After |
|---|---|---|
| `BacklogTest`, 4,000 a second: answers in the second half of a node's outage of 1 s | 0 | About 2,700 |
| 48 one-core nodes, 5,000 a second: commits a second just after the hottest leader dies | 634 | 3,176 |
| The same: the p99 after 4 s, ms | 2,445 | 693 |

- A fixed 60 ms, on three overloaded nodes, answered two requests early for each outcome, and they never recovered. So the time grows with the usual vote.
- It begins only after 400 ms of being held up, since `BacklogTest` allows no refusal in an election of 150 ms. At 300 ms one run of four had one. So the first half second of a failover is as before, unless clients were already resending.
- With 15% of the simulated machines starved, giving way sooner, and to slow shards too, took the p50 from 140 to 80 ms and the p99 from 781 to 1,621. Those shards' requests starve.
- On 252 machines, with the windows and this rule but the old door, only 8% of the requests gave way, and earlier replies were still 60 to 80% of a wait. A shard that is always slow needs replies in any order.

## A far shard

Its quickest answer is its distance, which no queue can lengthen. With one shard of 16 at 80 or 200 ms, the p99 of its requests fell from 5.7 s to within 20 ms of that distance, in virtual time.

Nine simulated nodes with free processors, all 60 ms apart, at 5,000 a second and Zipf 0.6. One seed, p50 / p99 in ms:

| | Clients never resend | They resend after 100 ms |
|---|---|---|
| The old rules | 1,324 / 2,335, and 3,175 a second | Not run |
| With distances | 143 / 263 | 827 / 3,660 |
| Not shipped: a look-up's distance is not held against the vote after it | Not run | 368 / 482 |

That is over the aim of three round trips. A commit takes two, so a client that resends after 100 ms copies every request, and the copies conflict.
The last row is the commit "coordinator: a look-up's distance does not make the vote after it late". It took `BacklogTest`'s answers after a surge from 10,212 to 9,186 a second, below that test's limit.
The likely cause is that a shard's first answer counts as its distance until a quicker one comes, even if it came in a backlog. To wait for several answers was not tried.
Three real nodes 60 ms apart, on four shared cores, stayed in copies at 2,000 a second: 496 requests had no answer, against 5,272 with the old rules.

A link that gets longer under the same leader is still learned only from the narrowest window.
