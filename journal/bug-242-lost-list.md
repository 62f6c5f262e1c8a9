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
[The earlier options](uncertain-outcomes.md) were rejected for their cost. Not yet tried: a shard that has lost writes answers `-UNCERTAIN` for every unknown id that is dated before the end of the loss.
