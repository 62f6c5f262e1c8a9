# B339: replaced originals woke, and took their shard back

**Found by** an independent test of [the fix of B237](bug-237-replaced-majority.md). Clones of two frozen nodes confirmed a write, and were shut down. The originals woke, together or 8 s apart. All was `healthy`, and the write was gone.

**Causes.** Apart, each took the record back, and its trusted replicas ignored that the disk was old. Together they had no leases, but still elected each other, overwrote the third replica, and handed it the lead.

**Fix.** A process that outlives its replacement restarts, which makes its logs lost. That alone left the second cause.
So a replaced process that has missed another node's start too drops its logs' messages, as any node does between a pause and its next try of the witness. One replaced process alone is still fenced by its fellows.

**Cost.** A process that was replaced copies its shards anew. If most of a shard's were, it waits for `recover`.

**Tests.** `RestartCheckTest.aProcessThatOutlivesItsReplacementRestartsBeforeItTakesTheRecordBack`, and `LeaseTest.aMajorityThatHasBeenReplacedAnswersNothingEvenThroughAnotherNode`.
