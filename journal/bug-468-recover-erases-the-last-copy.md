# B468: `recover` erased a shard's last copy without asking

**Found by** a review of the fix of [B388](bug-388-half-a-copy-has-half-a-transfer.md), which caused it. No release has it.

**How it showed.** A replica began blank and was copying a shard when the other two were lost. `recover --accept-data-loss` left the shard empty, and said so only as it did it. The same holds for a finished copy whose latest chunk the log has not reached.
305d4910 kept those rows, and said that writes may be lost `IN PART`.

**Cause.** A forced restart always put the before-image back. That leaves no half transaction, but the copied rows may be all that is left of confirmed writes.

**Fix.** Neither harm can be mended afterwards, and only the operator knows which is worse.

- Without `--unfinished-copies`, `recover` stops at the first look that shows such a group, once that has had its time to elect a leader. It takes no other step meanwhile, so a lost node can normally still be brought back.
- `undo` goes on as before.
- `keep` has the group's inexact survivors discard their images (`KeepCopy`), and the rest is the path of [B22](bug-22-survivor-in-mid-copy.md). So the choice of the survivor, the list of losses and a rerun need not know of the option.
  A table reports its image until the discarding is durable, or a crash amid the restart would undo the copy after all.
- Of kept copies the one with the latest position is taken, and of blank ones the one with the latest last key. A blank replica could also be preferred to a copy that had rows, and no longer is.

| Option | Verdict |
|---|---|
| Always keep, as 305d4910 did | B388: half a transfer is served, and is not listed |
| Always undo | This bug |
| Keep if the replica began blank, and undo otherwise | A blank one has halves too, and an old one loses as much as it had missed |
| Carry the choice in the forced restart | It must then be stored with the restart and passed through the log, and every reader of a survivor must know it |

**Cost.** A recovery from such a survivor takes a second run. With `keep`, a transaction within the shard may be half applied and unlisted, which the refusal says.
Positions do not measure rows: an old replica that has copied little is preferred to a blank one that has copied nearly all.

**Tests.** `SurvivorInMidCopyTest.nothingIsErasedWithoutAChoiceAndTheCopyCanBeKept` on real processes, `SurvivingReplicasTest` for the choice of the survivor, and `TornTableTest.aCopyThatIsKeptIsNotUndone`.
