# Threads, queues and links

All figures here and in the other runtime entries come from a 32-core virtual machine that was busy with other work (the load
average is given where it was noted). They compare options; they do not say what a quiet machine does.
`RuntimeBenchmark`, in the runtime's tests, reproduces the single-part ones.

**Problem.** 64 replicas to a process are 192 machines, which exchange on the order of a hundred thousand messages a second,
on under three cores. A handler takes a microsecond or a few. Waking a thread or writing to a socket takes ten or more.

**Lanes.** Each thread runs many machines in *turns* of up to 512 inputs. What a turn sends to another thread or node leaves once, at
its end, so batches grow by themselves as a thread gets busier. A thread for each machine, or a shared work-stealing pool, would
pay a wake-up for most messages; neither was built. Event loops are Netty's, so a client's socket, its connection machine and its
coordinator share a thread.

| Measured, load 10 | CPU for each |
|---|---|
| A local message that also resets a timer | 0.5 µs |
| A remote message of 13 records, both ends, in full batches | 5.4 µs |

**A handler is one step.** Its sends and creations take effect when it returns. The first draft started a created machine at once. Reading
it against the checker's semantics showed a run that the checker never explores: a child on another thread could send to a
sibling that its creator had not made yet, and the message would be lost on a link that may lose nothing.

**One network thread.** A write then carries what all lanes have for a peer, and heartbeats do not wait behind handlers. The price is two
more wake-ups for each remote message at low load. Either side dials when it has a reason to, and a peer is pinged often only while
someone watches it or awaits it, so 768 nodes need not all ping each other. Silence is counted in ticks, so a node that was paused does
not wake up suspecting everyone.

**Bounds.** A local link may neither drop nor block, so its queue cannot be bounded where it is. Pressure goes outwards instead:

1. While a storage thread is 250 ms or 131,072 inputs behind, the event loops take no turns. The first design lacked this step. It counted
   inputs, but a log that replays a megabyte at a time to a stalled table would have filled the heap long before the count noticed.
2. While any inbox or the shared log holds 64 MiB, frames from peers are dropped, and the front door can see it.
3. More than 64 MiB unsent to one peer is dropped.
4. Four million waiting inputs, which only machines that feed each other can reach, stop the process.

**Where the time goes.** One node of three, 64 shards, uniform keys, 3,000 transfers/s, load 38: the event loop 36% of its samples, the storage thread
22%, the network 21%, the log's writer 12%. Across them, system calls are 37%. CPU for each commit fell from 1,820 µs at that rate to 1,190 µs at
5,000/s, as batches grew.

**Tried, and not kept: pacing.** If every thread rested for a moment after each turn, there would be fewer wake-ups and larger batches. On one warm cluster of
12 nodes and 256 shards, at 4,000 transfers/s and Zipf 0.99, with other work on the machine, in 10 s runs in this order:

| Least time between turns (syncs) | CPU for each commit | p50 | p99 |
|---|---|---|---|
| 0.5 ms (1 ms) | 2,720 µs | 22.7 ms | 86 ms |
| None | 3,184 µs | 14.2 ms | 94 ms |
| 1 ms (1 ms) | 2,090 µs | 45.0 ms | 131 ms |
| None | 3,574 µs | 6.7 ms | 36 ms |
| 0.5 ms (1 ms) | 2,528 µs | 22.7 ms | 64 ms |

A fifth or so less CPU for twice or three times the wait. I had counted twenty crossings between threads in a commit, and expected it to cost 5 ms. A saturated thread batches anyway, so pacing
saves CPU only when there is CPU to spare. Fewer crossings would be the better cure: above all, a leader's writes pass through its table's thread on the way to the log and again on the way back.

**Undecided: huge pages for the heap.** Twice, three small clusters ran side by side on an overloaded machine. Both times the one without `-XX:+UseTransparentHugePages` fell seconds behind
and the two with it did not. But the remote-message benchmark was no faster with it (4.2 and 4.8 µs, against 3.6 and 4.3), so the flag is not set. It is the first thing to try on a quiet machine.

**Not shown.** 40,000 transfers/s on 32 cores allows under 800 µs a commit, and the best seen was 1,190. With 12 to 15 cores to itself, the 12-node cluster held 4,000/s and fell behind for good at
8,000/s: once waits pass the resend timeouts, resends and refusals make more work than the requests did.

**Since then** tables have moved to the event loops, huge pages are on, and busy lanes are paced after all: see [one-core.md](one-core.md).
