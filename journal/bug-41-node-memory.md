# B41: small requests on large values ran a node out of heap

**How it showed.** Two `TXN`s of 25 KB, each comparing 720 values of 1 MiB, killed a node that led 96 shards. So did one `MULTI` with 1,000 `APPEND`s, on three nodes with 64 shards.

**Cause.** Each leader might hold 64 MiB and more, and nothing added that up for the node. G1 also gave each value of 1 MiB two regions of that size.

## Options

Only the last was built.

1. **Divide a budget by the shards.** With 96 shards each would get less than the 16 MiB that one part may examine, so a limit of `docs/wire.md` would fall. Splits and moves also change the divisor.
2. **An allowance in each part.** That bounds one transaction, and not many.
3. **A machine that grants memory by messages.** It adds a hop between threads to each large request, and a neighbour to every check of the participant.
4. **Pools that the machines of a node share.** `MemoryBudget` divides the heap: a quarter for connections, an eighth for coordinators' requests, an eighth for what those have read, and a quarter for leaders.

**Fix.** A leader asks its context for room before it admits a request and before it fetches large values, and says what it holds after every input. Without room it answers as it does
at its own limits. Large work may fill three quarters of a pool, and a machine that holds next to nothing may always take small work. Regions are now 4 MiB.

**Tests.** The participant's `SharedMemoryTest`, `MemoryPoolTest`, and `NodeMemoryTest` on a real node.

**Cost.** A transaction that examines more than three sixteenths of the heap on one node, 384 MiB by default, is refused with `-TRYAGAIN` each time. `Context` has two more
methods. The checker always grants memory, and reaches the same refusals only through the machines' own limits.

**What failed.** At first each machine kept a reference to the pools. `DeterminismTest` refused that, since machines reach the world only through their context.

**Not covered.** A new leader loads what its undecided attempts need whether or not there is room, and a commit's writes are never refused. Both are counted, and keep new large work out. Followers'
logs and tables have budgets of their own. Large attempts that wait for a shard that is out keep their part of the pool until it is back.

**Review.** An independent review reran both scripts, which pass, and then mixed large writers, wide appends and 400 readers of large values on one node with 8 threads. That still ran it out of heap,
in two runs of two. A dump showed 1.1 GB of answers to reads on their way from the shards' threads to the coordinators'. A leader stops counting an answer when it sends it, and one turn of a thread could
make hundreds. Now such a message counts against the leaders' pool until it is handled. In 80 s of the whole mix the heap held at most 1,150 MiB after a full collection, where it had held 1,941.
`LargeMailTest` fails without the counting. It costs a `-TRYAGAIN` for large work while the pool is full of answers. We also tried to end a turn once it had 8 MiB of them. That made
[B94](bug-94-abandoned-large-reads.md) far worse, and was taken out.

A second review went round the counting of mail, with 400 readers and a heap of 512 MiB: by answers just under 16 KiB from 96 shards, and by large ones on a node with one thread. Neither ended the node, and a
dump of the first showed no pile of answers. Both left it unable to answer for over 30 s. The first is [B126](bug-126-wide-reads-stall-a-node.md). The second is [B127](bug-127-large-reads-on-one-thread.md).
