# B720: the shard's model refused attempts for a seal that it never told

**Found by** `coordinator.progress.ledger`, when a change to admission moved its random runs. The trace of seven steps also failed on the code before that change.

**Cause.** The model may seal a single slot. It then refuses every older attempt that has a key there. But it sent `Sealed` only if the slot that *names* the part was sealed. So a coordinator with a slow clock kept its stamp, and was refused for ever.
A real shard has one seal for all its slots and always tells it, so no node was affected.

**Fix.** The model tells the highest seal on any slot of the part.
