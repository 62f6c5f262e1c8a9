# B242: what `recover` gave up could not be listed again, and some of it is never listed

**Found by** an independent test of the witness. This fixes the first half. The second is open.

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

## Transactions that leave no trace

A transaction whose votes the other shards have forgotten stays half applied and unlisted. If its id was on the shard that went back, a resend runs it again.

**No `recover` can list it from what shards store today.** Take two runs. In the first, a transfer `t` takes 30 from `b` and gives it to `a`, whose shard also has the id. In the second, a `MULTI` takes 30 from `b` and only reads `a`. The votes are forgotten, the logs trimmed, and `a`'s shard goes back to a copy from before. Every surviving byte is now the same, but only the first run has half a transfer.
A client then sends `t`, as a resend in the first run and for the first time in the second. So whatever runs it in the second pays twice in the first. That holds for every transaction that 305d4910 or this release has committed.

**For later transactions a fix is possible, and has not been built.** The copy may be of any age, so the two runs differ only if `b`'s shard keeps something of `t` for as long as any copy may come back.

| Option | What it gives | What it costs |
|---|---|---|
| Every part of every transaction across shards leaves a row for ever | The whole list | Disks that grow without limit, even with dated ids |
| Each other part stores the id, its attempt and its slots, among the ids of its own slot, for as long as the id is kept | No resend runs again. A `MULTI`, or a dated id past its retention, stays unlisted | Twice the rows for each transfer's id, and a version of the cluster. The sweep, splits and `Losses` would take such rows almost as they are. Backups, the count of ids, the shard's model and `conform` must tell them from outcomes. **This is the one to try** |
| The shard answers `-UNCERTAIN` to each unknown dated id that may be from before the loss | The same for dated ids only | A deadline may lie a retention time ahead, so every new dated id in those slots is spent for an hour, which is all that the Java client makes |
| The same for undated ids | No resend runs again | Those slots take no undated id ever again |
| No vote is forgotten while a replica lacks it | The list, if the survivor only lagged | Nothing for old copies, and one dead node fills the disks (B40) |
