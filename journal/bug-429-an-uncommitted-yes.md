# B429: a yes that was never committed made `recover` apply half a transaction

**Found by** an independent test of the fix of [B428](bug-428-an-uncommitted-no.md). Release 305d4910 has it too.

**How it showed.** A leader was cut off from its followers, and logged a yes. Its successor got a withdrawal first, and declined the same attempt. The client was told `DECLINED`. The other two were then lost, and `recover` went on from the first. The debit was applied, the credit was not, and nothing was listed. If the id was on the damaged shard, `TXN.STATUS` then said `COMMITTED`.

**Cause.** `Losses` counted a yes in the unapplied end of a survivor's log as kept. A part that has aborted still has its own vote on record as yes. So the survivor asked, heard yes, and committed.

**Fix.** One rule, in `LogTail`: no vote in that end of the log is evidence. A yes that is still undecided where the log ends is settled by the other shards, or listed.

- An outcome or a history shows that it committed.
- At version 2, a part that aborts after a yes writes an `AbortRecord`. If a shard that serves has one, `recover` has it commit a no in place of its yes (`RetractVote`) before anything is forced. The survivor then asks, hears no, and aborts. An interrupted run finds the no.

| In that end of the log | Why it is safe |
|---|---|
| A yes, and its claim of an id | Above |
| A no or a decline | B428 |
| A commit or an abort | A leader hears a decision from the coordinator, or asks once its own vote has committed |
| The forgetting of votes | A leader asks for that only once its seal has committed |
| A write within one shard | It is whole. A later leader may have refused it, but the survivor's bytes are then the same as if it had committed, and nothing else survives. Dropping it would lose confirmed writes, so it stays, and `UNKNOWN` says so |
| A change of users | It is whole too, and an operator asked for it. `recover` keeps the latest users of a survivor or the witness |

| Rejected | Why |
|---|---|
| Taking a decided part with no history for aborted | A part that only reads, has no id, or ran at version 1 leaves none. In the common case the yes did commit, so that would halve confirmed transactions |
| Turning every aborted yes into a no at once | The contract, its model and its monitors rest on a vote that never changes |
| Listing every yes in that end of the log | The commit index is not stored, so after a restart that is all since the table was last saved. The log's own decisions narrow it to what was under way |
| Cutting the log at the first overruled entry | It needs a change to the forced restart and its checks, and the same evidence |

A write within one shard is [now listed too](id-fence.md#the-end-of-a-log).

**Cost.** One more row for each part that aborts after a yes, in the write that releases its keys. It goes with the votes. A transaction that was under way at the loss, and whose end no shard shows, is now listed as `UNCERTAIN` even if it then commits whole. At version 1, or if the part that aborted is on a damaged shard too, the half is still applied, but it is listed.

**Tests.** `UncertainOutcomeTest.aYesThatNeverCommittedAppliesNothing`, two in `LossesTest` and two in `CommitHistoryTest`.
