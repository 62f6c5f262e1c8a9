# Bug 75: `up --nodes N` took more memory than the machine has

**How it showed.** By reading the code, not by a run: each node took at least 1 GiB as it started, and could grow to 2 GiB, whatever the machine had. The kernel would then kill
some process, and since the folder was founded by then, each further `up` would do it again.

**Cause.** Memory was looked at only to choose between an initial heap of 1 GiB and one of 2 GiB.

**Fix.** `Heap` shares seven eighths of the machine's memory, or its container's, among the nodes. A heap is two thirds of a share, up to the standard 2 GiB. Under 256 MiB, or
if the initial heaps do not fit beside those of the cluster's running nodes, the verb exits with 2: `up` before it founds, and `add` before any node is admitted.
Sizes in `PIECEWISE_NODE_OPTIONS` stand, and are refused only if the initial heaps do not fit.

It goes by the total memory and not by what is free, so that a cluster gets the same heaps at each start. Other programs are therefore not reckoned with. After `add`,
the older nodes keep their larger limits until they restart.

**Tests.** `HeapTest`. `upRefusesBeforeItFounds` fails without the fix; the other cases are of the arithmetic, for machines of 8, 24 and 128 GiB. A cluster of 48 small
processes and 48 shards still starts, and passed its audit while 12 were killed. No real machine was run out of memory.

**Cost.** Where there is less than 3.5 GiB for each node, heaps are smaller. On 24 GiB, 7 nodes keep 2 GiB, 12 get 1,194 MiB, and more than 56 are refused.

**Review.** An independent review saw heaps that do not fit refused before the founding. But the smallest share leaves too little slack. A node with a heap of 256 MiB is reckoned at 384 MiB.
It took 353 MiB when idle, and 406 MiB after 20 s of writes. So a machine with nearly the most nodes that it admits lives on the eighth that was meant for the system, and longer load
was not measured. A fixed allowance beside the heap would be safer than a third of the share. Processors are not counted either: `up --nodes 250` was admitted on three, and was stopped after three minutes, still starting nodes.
