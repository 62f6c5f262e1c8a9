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

**Tried, and not kept: pacing.** If a lane rested until 0.5 ms after its last turn, and the log until 1 ms after its last sync, there would be
fewer wake-ups. Three clusters side by side at 1,500/s used 2,622 µs a commit unpaced, 2,561 with the storage thread and log paced, and 2,348 with all
paced. But the load average was 67 and all three were behind, so that is no evidence of a gain, while the cost is certain: a commit crosses threads
about twenty times. It deserves another try on a quiet machine.
