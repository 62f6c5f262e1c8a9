# Checking the promises from outside

**Problem.** The checker's models and the store have the same authors, and the cluster tests audit only a ledger at rest. Neither would
notice a stale read during a cut, or a `TRYAGAIN` for an `APPEND` that took effect. This check was written from the documents alone,
without reading the protocols' code. [promises.md](../docs/promises.md) says what it covers.

## Decisions

These rest on reasoning. No alternative was built and measured.

- **Record raw exchanges, and judge afterwards.** The clients conclude nothing, so a hand-made history goes through the same code as a real one.
- **Lists, not registers.** A read of a list shows the order of its writes, so the check is a search for a cycle and not for an order.
- **One graph for everything.** `WATCH` loops and conditional `TXN`s extend the same lists as `APPEND`, and each transfer writes a list of one
  element. So a lost update, or a status that disagrees with the data, needs no rule of its own.
- **Do not always resend.** A client that resends until it has an outcome hides a refused request that took effect.
- **Hasty and patient clients.** If all waited, the load would stop at a paused node. If none did, nobody would hear what it says on waking.

## Every run

On one machine with 32 cores, busy with other work (load 25 to 115), so the rates mean nothing. Nodes are those with shards; there is
always one more. Exchanges are commands, with the refused ones and the reading back. Every run had all twelve kinds of fault.

| Store at | Seed | Nodes | Seconds asked | Faults | Exchanges | `EXEC`s that succeeded | `COMMITTED` replies to `TXN` | Violations |
|---|---|---|---|---|---|---|---|---|
| 1a7b13b | 1 | 3 | 45 | 12 | 146,246 | 5,980 | 4,434 | 0 |
| da15d0a | 1 | 3 | 45 | 12 | 130,338 | 4,162 | 3,211 | 0 |
| da15d0a | 2 | 3 | 180 | 24 | 304,485 | 7,845 | 6,307 | 0 |
| da15d0a | 3 | 4 | 180 | 24 | 319,044 | 8,907 | 6,753 | 0 |
| b5152ff | 4 | 3 | 300 | 50 | 739,825 | 28,320 | 20,577 | 0 |
| b5152ff | 5 | 5 | 300 | 50 | 948,161 | 40,762 | 28,380 | 0 |
| 67b624c | 6 | 3 | 300 | 55 | 838,188 | 37,333 | 26,925 | 0 |
| 67b624c | 7 | 4 | 300 | 56 | 937,110 | 41,577 | 31,044 | 0 |

That is 283 faults and 4.4 million exchanges. No run failed, apart from the two below that were meant to.

**Repeated after the last fix**, on `first-version` (673f98b): seed 8, three nodes, 240 s, 43 faults, 986,942 exchanges with 38,376
`COMMITTED` replies, and no violation. The test suite's own run, with seed 1, passed on that commit too.

**A flaw in the first run.** It waited for 1,000 replies for each fault, but errors counted, so faults could have passed over a cluster that
did nothing. Since then each fault must see 200 successful `EXEC`s before the next begins. The run had passed; the change only tightens it.

## Does it bite?

37 tests of hand-made histories show each anomaly, many beside the nearest history that is allowed. Two real runs (seed 1, at da15d0a) were also
sabotaged from outside, in a copy of the tree. Both failed at the first try.

| Sabotage | Reported |
|---|---|
| All three folders are rolled back over a few commits | `FORKED_LIST`, `CYCLE`, `UNSTEADY_ID`, `WRONG_MONEY`, `UNJUSTIFIED` |
| Five lies between client and record, together: a lone `APPEND` with no reply is recorded as `TRYAGAIN`; 1 `WATCH` in 50 is dropped; 1 floor in 100 is raised; 1 credit in 500 is zeroed; 1 status in 200 asks for another id | `REFUSED_WRITE`, `CYCLE`, `UNJUSTIFIED`, `WRONG_MONEY`, `UNSTEADY_ID` |

**Not shown.** No bug was planted in the store itself. So it is known that a wrong answer is noticed, but not how often these faults would
draw one out of, say, a leader that reads without confirming its reign, or a replica that trusts an old disk.
