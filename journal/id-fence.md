# A fence for the ids that `recover` cannot show to be whole

**Problem.** `recover` marked an id only if some record showed that it was damaged. Each case without such a record was a bug of its own, and each fix left a remainder:
transactions from version 1 ([B242](bug-242-lost-list.md)), restored ones ([B389](bug-389-a-restore-has-no-history.md)), those in a kept copy ([B388](bug-388-half-a-copy-has-half-a-transfer.md)),
and writes at the end of a log ([B429](bug-429-an-uncommitted-yes.md)). In the first three, a resend paid twice.

**The rule is turned round.** For each damaged shard, `recover` asks whether the surviving histories cover all that it may have lost (`HistoryCoverage`). If not, every id that may be from before gets `-UNCERTAIN` (`IdFence`).

## Which outcomes are from before

| Option | Verdict |
|---|---|
| Compare the outcome's generation with the fence's | The first plan. A generation lasts 15 minutes, so ids that commit after the recovery would turn uncertain too. And an attempt that was in doubt at the upgrade gets its outcome in a later generation, while its other part committed without a history: an earlier try said `COMMITTED` of it with half lost |
| Begin a new generation at the fence | It shortens the retention of every id, and misses the same attempt |
| Mark every old id | 91 s for 300,000 restored ids |
| **A flag in the outcome's row** | Chosen. Old rows read it as false, and so do restored ones. A shard sets it unless the attempt is stamped below the votes that it had at its first start at version 3. Two bytes for each id |

The step to version 3 stops all nodes, so no coordinator outlives it. An attempt whose claim is voted on afterwards therefore has a history on every shard.

## Whether a shard has all that has no history

Its watermarks say whether a leader has served it at version 3. All earlier commits are before that in its log, so a survivor with the flag has them. Without it, and if another shard has a `HistoryGap`, the fence goes up.
0.2.0 kept a history but not when that began, so its folders count as having none.

A wrong guess: that the stamp below which votes are forgotten would do, as it did for restored ids. It lags by half a minute, so an ordinary recovery just after the upgrade would be fenced.

A damaged shard that still serves counts as lacking the flag, since it may have set it after its loss.

## Who raises it

For a gap, `recover` sends the fence to every replica of every shard, and forces none until each has it on its own disk, as with listed ids. Every shard has all closed ranges, so a later recovery finds them on any survivor.
A replica keeps the order for good, and the table keeps the names of those that it has obeyed. Otherwise a follower that came to lead would close reopened slots again.

A shard that mends a torn table, or adopts part of a split's copy, fences itself in the same write. It reads all its rows then anyway, so it marks each commit as it goes. The adoption was in no list of bugs: it has the same halves as a kept copy.

## An answer is recorded

A fenced id gets the outcome `UNCERTAIN` when it is first asked for, also by `TXN.STATUS`. Without that, a client that was told `-UNCERTAIN`, and mended the keys under a new id, could see a late resend run after `--reopen`. The planted bug `reopening-forgets-a-fenced-id` shows it.
These marks end no feed and no backup: a backup that misses one has the fence.

## The end of a log

To list the writes that may never have committed, `recover` must know how far the log had committed. After a restart it knew only the saved table's position.

| Option | Verdict |
|---|---|
| List all beyond the table | Thousands of confirmed ids would turn uncertain. Cross-shard declines already did: in an independent test, a `recover` that lost nothing turned 9 from `DECLINED` to `-UNCERTAIN` |
| Store the commit index with each sync | One more row in each write of every replica |
| A position in the row that the forgetting of votes writes | Free, but up to 5 s old |
| **Each command says how many were uncommitted before it** | Chosen. Two bytes in each log entry, and exact up to the last one |

An abort on any shard now also keeps an attempt off the list, unless a damaged shard may still apply it. What remains cannot be known: the last commands of a shard that was writing as it died are uncertain even if they had committed.

## The history ages by generation (B509)

The sweep deleted the history by wall clocks. Two clocks that were a day ahead for 80 s erased it, and a later resend debited the payer twice.
A row is now filed under the generation in which its deadline falls by the leader's clock, but never before the next, and goes a retention time of generations later. A fast clock cannot shorten that, and a slow one only keeps rows longer.
Filing under the present generation alone was rejected: a deadline that a wrong clock has let in would outlive its record. The rows of 0.2.0 go two retention times after the upgrade.

## Cost

A tag and a value, so two bytes, in each outcome and in each log entry; that is computed, and no time was measured. There are no more messages, rows or syncs. A restore no longer stores every id on eight shards.
Closed slots take no undated id until the operator reopens them, which is why [this was once rejected](uncertain-outcomes.md). It now falls only on the three cases.

## Closed without a change

- **Half a transaction without an id** (B242) has no id to answer for. `UNKNOWN` names its slots and the time, which `UncertainOutcomeTest` demands.
- **`recover` says that writes may be lost when none is,** if the survivors restarted and no witness is left (B241). Nothing can show otherwise, so the sentence is true.

## What it assumes

A dated id passes a fence if its deadline is over a retention time after the backup's end, the upgrade or the mending, by the clock of the machine that did that. An older id can have such a deadline only if that clock was behind, or the node that admitted it was ahead.

**Tests.** `participant.recovery.fence` with two planted bugs, `IdFenceTest`, `CommitHistoryTest`, `LossesTest`, `FencedIdsAfterRecoverTest`, `SurvivorInMidCopyTest` and `UncertainOutcomeTest`.
