# Bugs in the table

**Real bugs: none so far**, from the checker, a cluster or reading, so there are no traces. The table is small, and was written after its invariant.

## Planted bugs

Each was planted alone and all the default checks were run, on two threads of a busy machine, with seed 1. This was before the loan was deleted
(see [table-copies.md](table-copies.md)). The last column is the control, `whole.promises`: 2,000 runs of 5,000 steps on four threads.

| Bug | Quickest check | After | The whole |
|---|---|---|---|
| The position is written before the rows (etcd 3.5) | `safety.crashed-copies` | 5,429 states, 0.2 s | 83 runs |
| Queries are answered before the reign is confirmed | `safety.deep` | 1 run, 0.2 s | 175 runs |
| The leader confirms without asking (etcd 2014) | `safety.deep` | 1 run, 0.2 s | 102 runs |
| A copy takes its last chunk's position, not the least | `safety.deep` | 506 runs, 1.2 s | 73 runs |
| A chunk does not delete the rows that it replaces | `safety.deep` | 294 runs, 1.3 s | 20 runs |
| Any chunk is taken, not only the next | `safety.deep` | 1,194 runs, 2.3 s | 1,409 runs |
| A chunk from an earlier copy is taken | **missed**, see below | | 104 runs, with the new assertion |
| The log is opened before the copy is synced | `safety.deep` | 8 runs, 0.2 s | **missed** |
| The applied position is reported as saved | `safety.late-chunks` | 19,622 states, 0.2 s | not run |
| Requests of an earlier reign are served | `safety.deep` | 1 run, 0.2 s, but it blames the client | not run |
| Queries that waited for the confirmation are dropped | `progress.deep` | 2 runs, 0.4 s | not run |
| A lost chunk is never asked for again | `progress.deep` | 9 runs, 0.4 s | not run |
| A copy from a dead source is never given up | `progress.deep` | 227 runs, 0.5 s | not run |
| An idle table is never saved | `progress.deep` | 2 runs, 0.2 s | not run |

A run of `safety.deep` is about 250 steps and a run of the whole about 4,500. So checking the table alone saved thousands of times the steps on the two bugs about reigns, about 20 times on
the chunk out of turn, and next to nothing on the copy's position and the undeleted rows: a real participant writes and deletes plenty, and the table's own monitors watch it there
too. The whole took 12 to 59 s to report each, including the shortening of its long trace.

**The miss.** A late chunk does harm only if it is older than the copier's own position, which takes three writes, two copies and a duplicate. A deep search
aimed at just that found it in 7 of 12 tries of 10,000 runs. The cause shows a write earlier than the harm, so `Copy` now asserts that a finished copy is as recent as
the log asked, and `table.safety.two-copies` finds it after 517,152 states.

**A blind spot of the log's model.** It cannot see a disk, and it survives the loss of all of them. So a table that claims a position which is not yet durable
still refines its model, though a real log would forget commands on the strength of that claim. `SavedClaims` compares each claim with the durable disk.

**Three copying bugs were found only by deep search**, since the exhaustive checks have no deletes, and too few keys and writes.
