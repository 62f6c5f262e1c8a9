# Bug 35: `conform` failed a correct store

**How it showed.** With no fault, adds within a shard and across shards, beside reads of the same keys, failed a shard's model. Every reply was right.

**Cause.** A write within one shard takes effect when it is voted on, but nothing is sent until it is durable. The guide
[guessed that moment](promises-check.md#conform-blamed-a-right-answer), sometimes too early and sometimes too late.

**Fix.** The moment is recorded: `Voting` calls `Context.note`, which does nothing unless the machine is recorded. `LogAhead` no longer guesses. At a
note it gives the model the shard's log up to that vote, if the vote goes on to commit. It knows that from the leader's answer, or from the commits
before the next leader's reign. A vote whose reign ends first waits for its commit, since no read that saw it is answered. The model is unchanged, and a
note can only choose among the steps that the model offers. `Guide.expect` had no other use, and is gone.

If 50,000 entries pass with no news of a write, the guide takes it for lost. Should its leader answer it after all, the verdict is inconclusive.

**Tests.** `HotKeyRecordingTest` has a recording for "too early" and one for "too late", and the old guide fails both. Others show that a stale read and a read of
a write that never commits are still violations. The script that first showed the bug failed before the fix and passes after it. The same load on six nodes, while
leaders were killed and paused and a shard was split, passed three checks of the running cluster and one of all 977,113 messages.

**Cost.** One more small record for each write within one shard, while recording. The recording's format is now 2, and older ones are not judged.

**Review.** An independent review reran the script on the merged code, where it passes, and read the guide. It tried no other load.
