# A resend that moved its deadline ran twice

**How it showed.** A client worked its `UNTIL` out anew for each send. A resend was answered `COMMITTED`, and that very request, repeated before its
deadline, was applied again. No fault was needed.

**Cause.** The record of an id kept its first deadline. Forgetting the id expired that one only, so the later deadline found a free id. The same held for
an id that was first sent without a deadline.

**Fix.** A resend whose deadline the record does not cover is answered only after it has stored its own. It does so with a claim that `renews` the
outcome and runs no operation (`Once.meet`, `Part.Claim.replaces`). The record keeps the name of the attempt that first committed, which `recover` needs.
If the id is forgotten between the look and the renewal, the renewal puts the same outcome back.

`-IDREUSED` would have been simpler, but it tells a client whose transfer has committed that nothing was written.

**Tests.** `coordinator.refines.moved-deadline` and `coordinator.refines.added-deadline` are both violated without the fix, and
`store/coordinator/traces/moved-deadline-runs-twice` keeps the first. The store's model now promises that an answered resend moves the deadline.
The monitor `EachIdOnce` does not count renewals, which run nothing. The first workload found no violation: without a read between the two resends, the
model explained the run by forgetting the id before the first of them.

**Cost.** Such a resend takes one more round trip and one write on the id's shard. A claim has one more field.

**What remains.** A new deadline that reaches the id's shard only after the id has been forgotten cannot be told from a new id, unless ids are kept for ever.

**Traces.** The new fields of a claim and of a request show in older traces. Four were found again with their bugs planted. `declines-starve-a-credit` did not
recur in 100,000 runs, so it got the two fields by hand, and a new checksum. Its bug still shows when it is planted.

**Review.** An independent review read the races of a renewal with forgetting, expiry and splits, and found no second run. On real processes, with a retention time of 2 s and a pause, 607 renewals and
1,234 repeats applied nothing twice, and `conform` explained the recording. `conform` had taken a renewed id for a
forgotten one. The fix for that had no test, and went too far: a renewal that has expired does show that its id was forgotten. `RenewalRecordingTest` has both cases, and each was
seen to fail. A renewal is not refused for being too far off, since its client would take that error for "nothing was written". So a client can have an id kept for as long as it likes.
`known-issues/run B7` shows what remains. No fix is possible, for a shard that has forgotten an id holds nothing that tells the two requests apart. A client is safe if it keeps its first deadline.
