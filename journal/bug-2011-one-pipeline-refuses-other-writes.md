# B2011: One client's pipeline gets other clients' writes refused

**State: fixed.** An independent test found it, with no fault at all.

**How it showed.** One connection pipelined `TXN`s that all set the same two keys. Other clients of that node each set keys of their own. Those on a hot key's shard waited for 1.4 s, and got `-REFUSED`, in three rounds of seven.

**Cause.** A request waits in the queue of one shard, and then took a permit of each of its other shards, with room or without. Waits for the hot key narrowed its shard's window to one permit.
The pipeline's requests came in through other shards' queues, and kept that window overdrawn. So its own queue never moved.

**Fix.** A request from one shard's queue takes no permit of another shard that has a queue. That shard's permits then go only to its own queue, where clients take turns.

The report suggested a pass for each client's oldest request, once a shard's queue has stood still for 100 ms. We did not build that: it is a further exception, and such a request would still wait for 100 ms.

**Cost.** A shard with a queue has its own window's requests under way beside those that come through other queues. Before, the latter took the places of the former.

**Test.** `FairAdmissionTest.aPipelineThatComesThroughAnotherShardsQueueDoesNotKeepThisOneStill` fails without the fix. The original script then ran for ten rounds: none of 17,637 writes was refused, and none took over 1 s.
