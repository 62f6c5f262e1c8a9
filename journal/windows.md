# Windows that are fixed in time, and shedding by copies

This replaces [admission.md](admission.md). [The manual](../docs/overload.md) has the rules.

## The problem

Every version collapsed before its processors were full. The old limits aimed at twice the best vote ever seen plus 6 ms, so jitter and waits for hot keys passed for queues, and a shard's limit fell to one.
Shedding began only after a queue had waited for 150 to 300 ms and grown, by rules of peaks and growths that no page explained. Most checks ran a path of their own, with no windows for shards or reads.

## What was tried

The plan was fixed windows, and no look-up of an id before a conflict. A trial on four nodes had favoured both. **Both lost** in `BacklogTest`'s simulation: real coordinators and participants on 24 threads that are about 90% busy at 8,000 transfers a second,
with clients that resend after 100 ms. It has no sockets, so no budget at the door, and its costs are estimates. Each cell is one deterministic run, and gives the longest wait in ms.

| Windows: transactions; a shard, from all nodes | Look-ups first | The hottest leader is killed | All stand still for 300 ms |
|---|---|---|---|
| Fixed: 128; 384 | No | Never recovered | Never recovered |
| Fixed: 16; 48 | No | Never recovered | Never recovered |
| Fixed: 128; 384 | While 1 in 16 is a copy | 348 | Never recovered |
| Fixed: 32; 96 | The same | 299 | 1,117 |
| Fixed: 16; 48 | The same | 287 | 911 |
| 25 ms, early answers at 40 ms | The same | 278 | 1,169 |
| The same | While 1 in 8 is a copy | 322 | 1,263 |
| 15 ms, early answers at 40 ms | While 1 in 16 is a copy | 301 | 1,095 |
| **15 ms, early answers at 100 ms** | The same | **301** | **741** |

The fixed windows narrowed on very late votes. They are the two commits named "a trial of fixed windows".

- After a stall, half of all requests are copies. An attempt at a copy logs votes on two shards and holds a hot key, and a look-up does neither.
- The best fixed window held about 30 ms of a thread's work. That is 16 permits on these threads, and would be over 100 on fast ones, where 16 cannot fill a round trip of 5 ms. So no number serves both.
- An early `-INDOUBT` is a copy ordered by the server. At 40 ms it doubled the refusals.

### A shard's window and hot keys

`steps` runs in virtual time with free processors, so it shows only what a window itself delays. At 40,000 and 100,000 a second, with syncs of 2 ms and links of 0.5, the p99 was 21 and 23 ms, and no lower with windows too wide to matter.
At opening balances and with rounds of 2 ms, where debits wait at their floors, the windows do cost something:

| A shard's vote is late after | p99 | p99.9 |
|---|---|---|
| 25 ms | 69 | 150 |
| 25 ms, with at least four permits | 65 | 93 |
| **45 ms** | **58** | **87** |
| 45 ms, with at least four permits. `OverloadTest` then refuses modest clients of a very slow key | 58 | 87 |
| Windows too wide to matter | 48 | 66 |

### On real processes

Three nodes of one thread and the load shared five cores, with 48 shards, 100,000 accounts and 6,000 transfers a second. All nodes were paused for 300 ms, three times in one run of each design. The machine was noisy, so only the first two rows may differ.

| | The p99 was back under 50 ms after, in ms | The worst second's p99 |
|---|---|---|
| The old design | 1,700; 1,000; 1,000 | 1,597 |
| **This one**, with shards' votes late after 25 ms | 700; 1,200; 600 | 709 |
| Windows of 35 ms | 1,000; 800; 900 | 975 |
| A budget of 200 for shed connections | 1,500; 700; 700 | 1,327 |

Another run of this design, while checks and builds loaded the machine, did not recover within 4 s from three pauses of four.
At three times the peak, clients that accept a refusal kept 73% of it, in one run.

The first door parsed what it refused, and no longer capped its refusals. Stubborn clients at three times the peak then drew 1.3 million refusals a second, commits fell to a tenth, and it never recovered.
Nor did it after a pause of 1.9 s at 10,000 a second. So a socket now skips a shed `TXN` or `GET` by its name.

That was measured on three cores and not five, once each:

| Scene | Result |
|---|---|
| Stubborn clients offer 12,900 a second for 4 s | 3,700 were committed, about half of the best second. The backlog then drained in 9 s |
| A pause of 1.9 s at 3,000 a second, after a warm-up of 60 s | The p99 was back after 6.8 s, with 18 needless changes of leader |
| 4,000 or 10,000 a second, after a warm-up of 15 s | It had collapsed before any pause. At 4,000 it was draining when the run ended |

### The coordinator's own cost

It takes about 12 µs of a commit, and the connection 5. Routes in a flat array of slots, with a request's kind worked out once, gained nothing that `steps` could show (+6%, quartiles −4 and +7), and were reverted.

## What it costs

A client that sends ever faster and never resends is no longer refused early. It looks just like a bulk load, so it is slowed, as Redis would slow it.
A shard's permits are divided by the number of nodes and not granted by its leader, so each thread has at least one, and their sum still grows beyond 1,536 threads.

## Questions to a silent shard

Each attempt in doubt asked every replica of a silent shard several times a second, for ever. One message for many attempts would have needed a new request in the shard's model.
A budget of four questions for each silent shard needs none, and each answer lets four more go. In `SilentShardTest`, 500 attempts are resolved within 500 ms of the link's return.

## Left open

One connection carried 8,000 transfers a second with a p99 of 151 ms on five cores, and fell behind at 12,000. Pipelines of plain commands are as they were.
