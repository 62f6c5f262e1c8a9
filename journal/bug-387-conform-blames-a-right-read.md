# B387: `conform` could blame a right read after a split

**Found by** a whole run of the tests. In `ConformTest.aClusterWithDataConformsThroughAKillASplitAndAMove`, a child answered a read with 524, and the model allowed only 607. Its parent was being moved, and slow. The ledger's audit had passed.

The recording was not kept, so the cause is from the message and the code. It may also be [CI's old failure](conformance.md#a-search-for-cis-failure).

**Causes.** A read may go before a vote that nobody has been told, since nobody can know of that commit. In two cases the model had committed such an attempt before the real shard did.

- A parent and its children have one model. It counted the votes that any of them heard for all their parts. So two members that asked each other decided the third's part.
- A leader holds a vote back until it has verified its sender's recovery point. The model takes that vote at once.

**Fix.** In the model, an untold part does not count what a member hears for another part. A real leader that has to hold a vote back tells its own, so that reads wait.

**Cost.** While a leader verifies a sender's recovery point, reads of that attempt's keys wait for its decision. That was not measured. No message or format changed.

**Tests.** `SiblingsRecordingTest` gave the same message before the fix. `LateVoteTest.aReportThatHasToWaitEndsTheDelayOfItsOwnVote` has the second case.
