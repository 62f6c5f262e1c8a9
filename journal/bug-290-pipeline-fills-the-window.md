# B290: one client's pipeline got others' writes refused

**Found by** an independent test, with no fault. During 2,000 pipelined payments with receipts from one account, 6 of another client's 9 `INCR`s on an idle shard were refused. So was a read that came before such payments in their own pipeline.

**Cause.** A request from a shard's queue takes a permit of the window for transactions without waiting for room, since it has waited there once. These payments wait for their key, and keep their permits meanwhile. So the window stayed over-full while the pipeline lasted, and its own queue never moved.

**Fix.** When that queue has stood still for 100 ms, each client's oldest request is admitted, as long as such requests alone do not fill the window. The oldest is the one whose time is running. A crowd of clients is held to the window as before. A read that is already in a shard's queue has been put in its pipeline's order since B248.

**What failed.** Doing so on every tick, or after 30 ms. Under a bulk load the queue often stands for that long, and the p99 of other users in `OverloadTest` rose to 149 ms, beyond its limit of 120.

**Cost.** Up to twice the window may be under way. Beside such a pipeline, another client's write still takes about 0.1 s.

**Test.** `FairAdmissionTest`.
