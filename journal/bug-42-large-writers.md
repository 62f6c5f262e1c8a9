# B42: 200 writers of large values ran a node out of heap

**How it showed.** Each sent one `MSET` of 7 MiB at a time. A node with 16 threads died within about 30 s.

**Cause.** A closed client's request lived on in its coordinator. There a request gave its weight back whenever its leader was slow, so running requests had no bound, and the other limits were for each thread.

**Fix.** A request's bytes count from its arrival until it ends, wherever it waits, against one pool for all of a node's coordinators. One that does not fit is answered `-TRYAGAIN` at once. What
unfinished rounds have read has a second pool. [bug-41-node-memory.md](bug-41-node-memory.md) has the design. Weights and permits are unchanged: they decide what goes first, and no longer have to bound memory.

**Test.** The coordinator's `SharedMemoryTest`.

**Cost.** Large requests are refused once a node has 192 MiB of them open, with the default heap. In the case above 278 were answered `OK`, 2,873 were refused and 37 were closed. On four busy cores a
bystander still waited up to 12 s, and 18 s in an earlier run.

**Review.** An independent review reran the script, which passes, and followed each way in which a request can end: all give its bytes back. Writers mixed with readers of large values did
run a node out of heap, for the reason that [bug-41-node-memory.md](bug-41-node-memory.md) gives.
