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

## What it costs

A client that sends ever faster and never resends is no longer refused early. It looks just like a bulk load, so it is slowed, as Redis would slow it.
A shard's permits are divided by the number of nodes and not granted by its leader, so each thread has at least one, and their sum still grows beyond 1,536 threads.
