# B288. One unavailable shard stopped the range scans of all healthy ones

**How it showed.** An independent test killed two of five nodes under load. All seven healthy shards then refused to scan the range of an account that no transfer named.

**Cause.** A range waited for every undecided attempt of its shard, and behind every earlier scan.

**Fix.** A range waits only for the attempts that name a key with its prefix, in the shard and in its model. Scans that are ready pass those that wait, and take the place of one if the queue is full.

**Test.** `RangeInDoubtTest`.

**Cost.** A range scan looks through the keys of the undecided attempts.
