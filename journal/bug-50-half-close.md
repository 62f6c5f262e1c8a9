# B50: a client that half-closed was read past every limit

**How it showed.** Four clients left 40 MiB of two-byte commands in the kernel's buffers and shut down their sending side. The node froze, and then
ran out of heap.

**Cause.** The socket held back by not reading. After a half-close Netty reads to the end whatever it is told, and all of that was parsed.

**Fix.** The limit is now on parsing. What is read while the backlog is full stays as raw bytes in `Unparsed`, counts against the clients' memory
at once, and is parsed as room appears, 256 KiB in a turn. The connection ends only when none is left.

**Test.** `ClientSocketTest.whatIsReadAfterAHalfCloseIsParsedOnlyAsThereIsRoom`.

**The first case again.** It filled the kernel's buffers by never reading, and such a client is now read ahead ([bug-56-write-then-read.md](bug-56-write-then-read.md)). With clients that read slowly
instead, the old code still ran out of heap, and with the fix a bystander waited 0.1 s.

**Cost.** What waits in that way is copied once more.

**Review.** An independent review accepts the change to the script. Only the way in which the clients hold the node back differs; the bytes that wait, the half-close and the verdict are the same. It ran
the changed script again: faa236d ran out of heap, and with the fix a bystander waited 0.1 s. The unchanged script was stopped after 70 s, before it had filled the buffers.
