# B397: one read that hung cut a node off from the witness for good

**Found by** following a lead from an independent test. No data was lost.

**How it showed.** A node's read of the witness hung, on a named pipe in the record's place. The folder was then sound again. When another node died, the first had no lease, and refused every request. Its own marks can stop in the same way.

**Cause.** Each location had one thread, and a system call cannot be cancelled.

**Fix.** `WitnessQueue` fails an operation after 10 s, and leaves it to its thread. Each thread that still hangs adds 10 s, which bounds their number, and lets a very slow share finish.

A write that wakes later could replace the one that repeated it, at the same position and with a later topology. So it looks at its timeout between its draft and its rename, and each write first deletes other drafts of its name. Other late operations were already harmless, since a paused process makes them too.

| Option | Verdict |
|---|---|
| Interrupt the thread | That ends no call that hangs in the kernel, and would break a write to the node's own disk that follows a read |
| A fixed number of threads | A long outage uses them up |

**Cost.** After an hour's hang, a queue has 27 threads, and notices a new mount within 5 minutes. A hang that ends is noticed at once, as before.

**Test.** `WitnessAccessTest`.
