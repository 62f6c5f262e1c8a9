# B127: large reads stalled a node with one thread long after their clients had gone

**How it showed.** For 15 s, 400 clients pipelined reads of values of 1 MiB at a node with one thread and 96 shards, and then left. An `MGET` got no reply in the next 16 s. Under a like load one was next
answered after 44 and 52 s. An independent review found it, after the fix of [B94](bug-94-abandoned-large-reads.md).

**Cause.** The listener accepted one connection between two turns of its thread. With counters in the thread's loop, the turns and the new connections matched almost one for one, at about 75 a second.
Up to 1,391 connections waited in the kernel, most of them closed already. Each got a whole turn for its first reads, and a new client waited behind them all. The coordinator lets clients take turns,
but only those that have been accepted.

**Fix.** The listener accepts up to 64 connections at a time. `AcceptPacing` still pauses it while that many wait for their threads. A client that has half-closed is treated as before.

**Test.** `AcceptPacingTest.aNewClientDoesNotWaitATurnForEachThatCameBeforeIt`. Without the fix, the client behind 100 others waits for 101 turns. In two runs of the script the `MGET` was answered
3 s and 0 s after the readers had gone. In the first, which was sampled every 2 s, at most 127 connections waited in the kernel.

**Cost.** A crowd's requests reach the node's queues sooner, so more of them are in memory at once, within the same limits. Turns under that load grew from about 50 ms to about 250 ms.

**Review.** An independent review only read this fix, and saw no fault.
