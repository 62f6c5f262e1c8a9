# B242: what `recover` gave up could not be listed again, and some of it is never listed

**Found by** an independent test of the witness. Both halves are fixed for transactions with an id. What stayed open is [at the end](#what-stays-open), and [the fence](id-fence.md) has since ended it.

## The list of an interrupted run

**How it showed.** A run printed its `UNCERTAIN` lines, forced a shard, and was killed. The next run printed none. The ids stayed marked, but nobody could learn which they were, nor anything of the transactions without an id.

**Cause.** The list is worked out from votes that the shards forget once they serve again, and it went only to standard output.

**Fix.** Before each step, `StoredReport` has three survivors sync what the run has said so far. `recover --list` joins the pages of all nodes that answer.

| Rejected | Why |
|---|---|
| A file on the operator's machine | The next run may be on another |
| The witness | A cluster may have none |
| Scanning the shards for marked ids | It finds neither keys, nor transactions without an id, nor the `UNKNOWN` slots |

**Cost.** About 500 bytes for each listed transaction on three nodes, until an operator deletes `recoveries/`. Nodes of 305d4910 store nothing, and `recover` says so.

**Test.** `UncertainOutcomeTest` lists the transactions again after a restart of all nodes.

## Transactions that left no trace

**How it showed.** A transfer's votes were forgotten, and `recover` took its id's shard back to before it. It stayed half applied and unlisted, and a resend debited the payer again.
A transaction within one shard did the same once a split had parted its keys from its id. If the keys' side was lost, its id still said `COMMITTED`.

**Cause.** The surviving shard kept nothing of it. The copy that the other goes back to may be of any age, so something must stay for as long as the id does.

**Fix.** At version 2, each committed part that writes outside its id's slot leaves its attempt, its id and its own slots in the shard's `CommitHistory`. `recover` reads those as it reads outcomes.

| Option | Verdict |
|---|---|
| A row among the ids of the part's slot | The first plan. Backups, the count of ids, the sweep, the model and `conform` would each have to tell it from an outcome. And a split takes it to one side only, so to be exact it needs a row for each slot |
| **One row for each write, in a range of its own** | Chosen. No request reads it, so none of those changes. It lies among the rows that a child inherits, and the parent passes on only the child's records. Rows are ordered by deadline, so one range deletion in each sweep forgets them |
| Each record has the slots of all parts | That grows with the square of a transaction's width, and is not needed |
| `-UNCERTAIN` for each unknown id that may be from before the loss | Those slots would take no dated id for an hour, and no undated one ever again |
| No vote is forgotten while a replica lacks it | Nothing for old copies, and one dead node fills the disks (B40) |

**Why a part's own slots are enough.** Say that a transaction survives in some slot and is lost in another. If its id is lost, the survivor's record names the id, and so its slot.
If the id survives, its outcome names one slot of each part. Either that slot of the damaged part is lost too, or its owner has the record with all of the part's slots.

**Two traps.** A write's records are gathered until it is sent, so a split's final chunk must store them first. And a damaged shard that still serves can commit between `recover`'s two readings of it, so its own records never count against it.

**It errs towards doubt.** If a parent goes back to before a split and the child is lost, the child counts as empty though it then gets the parent's rows. Older ids that wrote in its slots are marked, as those across shards already were.

**Cost.** For one transfer of the ledger, on all replicas together (`./piecewise steps --accounts 100000`):

| | Without | With |
|---|---|---|
| Changes to table rows | 43.95 | 47.42 |
| Bytes between nodes | 4,220 | 4,568 |
| Bytes given to the stores, before compression | 3,891 | 4,414 |
| CPU µs on the machines' thread, taking turns | 243 | 257 |

There are no more messages or syncs. The times are from one run on a busy machine. Window by window, the history costs 2%, with quartiles of -5% and 13%. RocksDB's merges were not measured.
A parent keeps the records of the slots that it has given away. `recover` reads the whole history.

**Tests.** `UncertainOutcomeTest.halfATransferIsListedAfterItsVotesAreForgotten`, `CommitHistoryTest`, `participant.split.history` and `participant.recovery.upgraded`.

## What stays open

**A transaction that has left no record cannot be listed.** Take two runs. In the first, `t` takes 30 from `b` and gives it to `a`. In the second, a `MULTI` takes 30 from `b` and only reads `a`.
The votes are forgotten, the logs trimmed, and `a`'s shard goes back to a copy from before. Every surviving byte is now the same, but only the first run has half a transfer.
If `t` had an id on `a`'s shard, whatever runs it for the first time in the second run pays twice in the first.

- For what was committed at version 1, no fix is possible.
- A transaction without an id, or with a dated id past its retention, would need a record for ever. Every `MSET` of the same two keys would then grow the disk without limit. No resend is promised for these, and `UNKNOWN` names their slots. `recover-leaves-half-unlisted.py` shows it.
  A record for a limited time would only move the limit. With no outcome to name the other parts, each part would need the slots of all, which grows with the square of the width. Every run that follows a loss, also one that finds nothing new, ends by saying that its list may be incomplete.
- A restored cluster keeps the ids of its backup on some shards only ([B389](bug-389-a-restore-has-no-history.md)).
