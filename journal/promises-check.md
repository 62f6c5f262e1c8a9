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

## A second look, with splits and moves

Someone who had written neither the store nor the audit listed the promises afresh, ran the audit on fresh seeds, and checked it with a
client of their own. All ran on one busy machine. The last commit was 8888b05. **No run of the unchanged store showed a violation.**

| `audit` at | Seed | Nodes | Seconds | Kinds of fault | Faults | Splits and moves behind them | Operations | Verdict |
|---|---|---|---|---|---|---|---|---|
| 8839743 | 696598273 | 4 + 1 | 261 | 26 | 36 | 39 | 552,585 | pass |
| 677aac6 | 913371489 | 3, two crowds | 184 | 24 | 29 | 7 | 498,573 | pass |
| 8888b05 | 670844300 | 4 + 1 | 315 | 26 | 43 | 49 | 713,726 | pass |

### A separate client

It shares nothing with the audit, and was thrown away. Five nodes were killed (one, two, all, or one for longer than `--repair-after`) and
paused, while the shards of its keys were split and moved and a node was drained. It aimed at what the audit does not see:

- **Exact balances.** Each transfer also adds 1 to its sender's counter, and a sender has one under way. So the counters in a snapshot say
  which transfers it holds, and every balance must be exactly theirs. The audit has only bounds. The counters also show a stale read.
- **Ids.** Each goes through up to three nodes at once, and again much later. Two marker keys count how often it took effect. Other ids
  are raced for by two different transactions. With a short retention, a late resend must get the outcome or `-EXPIRED`.
- **Refusals.** Some `TXN`s, `MULTI`s and `MSET`s (of up to 100 KB a value) are never resent, and must leave no trace after `-TRYAGAIN`.
- Only a killed node may close a connection, and a `SCAN` must find every key that nobody touches.

| Store at | Seed | Retention | Faults | Splits and moves done | Exchanges | Transfers committed | Ids sent to several nodes | Only ever refused | `-EXPIRED` | Verdict |
|---|---|---|---|---|---|---|---|---|---|---|
| 8839743 | 30100 | 1 h | 6 | 6 | | | | | | **broke off**, not judged |
| 8839743 | 30100 | 1 h | 10 | 12 | 104,971 | 14,745 | 11,684 | 1,010 | 0 | pass |
| 8839743 | 1364 | 15 s | 10 | 12 | 95,031 | 11,658 | 9,748 | 1,989 | 1,256 | pass |
| 8888b05 | 14239 | 20 s | 13 | 6 | 142,174 | 14,042 | 11,649 | 2,175 | 1,530 | pass |

The first run's script started five nodes at once. `start` takes the folder's lock and refused four, so they stayed down, and the record was
not saved. The second has the same seed, and starts them in turn. In the three whole runs, seven more splits and moves exited with 1 and two
drains outlasted their 20 s; nodes were being killed meanwhile, and the reasons were not kept. Each cluster was whole within 3 s of the end.

To see that it can fail, it ran for 45 s, with six pauses, on stores with a planted bug:

| Planted | Reported |
|---|---|
| `silence-counts-as-no` | Half transactions, ids applied twice, lost commits, wrong balances, torn `MSET`s |
| `deposed-leader-answers-reads` | **Nothing.** Its readers waited for each reply, so they sent nothing new to a paused node |
| The same, with readers added that never wait | One stale read. Only the run at 8888b05 above had these readers |

### Traces

Each bug was found by `plant NAME check --time 60s --threads 4 --no-diagnosis` at the first try, and its trace replayed in two fresh JVMs.
Both ended in the reported violation, and printed the same bytes. Without the bug, each replay diverged and exited with 0.

| At | Planted | Found by | As |
|---|---|---|---|
| 8839743 | `ids-stay-behind` | `participant.split.progress` | A monitor |
| 8839743 | `withdrawn-means-failed` | `coordinator.refines.doubt` | A refinement |
| 8839743 | `suspect-votes` | `replication.progress.slow-client` | An assertion |
| 8839743 | `host-erases-on-any-chart` | `placement.progress` | A monitor |
| 8888b05 | `old-owner-still-reads` | `participant.split.anything` | A refinement |

None was a violation of progress or a hang, so those kinds of trace were not tried.

### What the list of promises lacked

Every check and test that [promises.md](../docs/promises.md) named exists. It had no rows for overload, for hostile clients and peers, or for
repair and joining, which are covered by tests and not by the audit. It said that every report has a trace, but *never reaches* has none.
It cited a control as if the plan ran it, and did not say that the audit takes `-EXPIRED` on trust. All of that is corrected.

### Repeated after the last fix

At f562d63, `audit --time 200s --churn` ran once, on the fresh seed 19394 and 4 + 1 nodes: 29 faults of all 26 kinds in 217 s, 29 splits and moves
behind them, 463,934 operations. **It passed.** The fix itself, to which read is blamed for passing 8 MiB, rests on its unit test, which fails
on the code before it; no existing test was changed.

## A third look, after the work on speed

Someone who had written none of it listed the promises afresh. The four are as they were, and [promises.md](../docs/promises.md) lacked two things: loaded keys are
promised like any others, and the rehearsal must be invisible. The audits are in [audit-runs.md](audit-runs.md#after-the-work-on-speed). **The protocols and the disk gave no wrong
answer. The rehearsal did, and `conform` raised alarms, of which some remain.**

### Adds that can be read off

[A read now goes before untold votes](held-answers.md), and the audit holds a balance only to bounds. So a separate client, since thrown away, gave each of eight writers five bits of
a hot counter. A writer adds to its bits in two to four keys, mostly on different shards, and has one `TXN` under way. Any `GET` then says exactly which adds it saw. Adds commute, so the history is strictly serializable
just if those facts and real time make no cycle. (A read that outlasts 32 of a writer's adds is ambiguous, and gets the benefit of the doubt; that was under 200 fields in any run.)

Half of the reads went to one group of four keys, and never waited for each other. Beside them ran `MGET`s, `WATCH`es, and adds that were voted for and then declined elsewhere.
Every cluster was founded with 264,000 [loaded](loading.md) keys, of which some were overwritten and deleted meanwhile. All were read back and scanned.

| Store at | Where | Faults | Adds committed | Reads | Of them beside an add under way | Verdict |
|---|---|---|---|---|---|---|
| 77c1ff1 | Five nodes on 8 cores | None | 237,542 | 919,691 | 865,035 | pass |
| 77c1ff1 | The same | 16: pauses, kills of one and of all, an erased folder or table, splits and moves of the hot shards | 915,013 | 1,934,784 | 1,815,343 | pass |
| 77c1ff1 | The same, saving often, with slower syncs and links | 36, without the erasing | 1,003,229 | 2,670,497 | 2,518,586 | pass |
| 7424678 | The same, with three times the writers | 17, as in the second row | 2,016,303 | 3,913,167 | 3,730,559 | pass |
| 77c1ff1 | Four recorded runs, for `conform` | 5 to 7 each | | | | pass |
| 77c1ff1 | Four machines, beside an audit | 22 power losses, 9 of them of all | 652,507 | 1,226,849 | 1,169,678 | pass |
| 7424678 | The same | 6 power losses, 4 of them of all; 11 clock jumps; 2 pauses of 18 s | 1,005,417 | 1,534,029 | 1,449,143 | pass |
| e72caaa | The same, saving every 300 commands | 16 power losses, 11 of them of all | 449,392 | 803,852 | 766,048 | pass |
| e72caaa | Five nodes on 8 cores, recorded | 9, as in the second row | 644,539 | 1,059,819 | 995,474 | pass |

| Planted | Faults | Reported, at the first try |
|---|---|---|
| A vote that is held back is sent all the same | None, for 25 s | 101 stale reads, and 4 cycles |
| `repeated-vote-stays-untold` | Pauses, for 60 s | 36 cycles and no stale read: two `GET`s that saw two adds in opposite orders |
| `log-is-never-synced` | 2 power losses of all | It never served again |
| A table's save does not flush | 1 kill of all | It never served again |

### The rehearsal lost a commit

[A review](review.md) found the same at the same time, on paper. With only 40 ephemeral ports, one of them the node's own, 2 starts in 30 at 77c1ff1 answered nil for a stored key, and `COMMITTED` to a `TXN` that was gone afterwards.
In five more tries the process ended, since the system had offered the scratch cluster the same port twice. With the usual 28,000 ports both are rare, and the first needs a client port among them.
After e3df04b and 7d1f297, 45 starts out of 45 were right. The checker cannot see either, since they lie outside its machines.

### `conform` blamed a right answer

On the first recording, 4 of the 8 shards' models failed within seconds, while the client's own check passed. An add within one shard takes effect when it is voted on. A read saw one, and went before two untold votes; both were told, and one decided, before
the add was committed. The guide cast every vote at its commit, and by then the model had no moment left at which the read was right. The ledger never adds within one shard, so no test met this.

With every add made to span shards, a recording passed, which bore that out. Letting the model's reads gather more answers would have weakened it. So the guide looks ahead in the log, and casts such a write before a holder of its key is told or
decided (`LogAhead`, a356704). The failed recording then passed (4.4 million messages), and so did two new ones (6.3 and 5.6 million), all with kills, pauses, splits and moves. It still fails the first planted bug above, and the new case in `ConformTest` fails on the old guide.

**That fix is not complete.** The last recording, at e72caaa, failed on 2 of the 8 shards, after 61,000 and 1.2 million of their messages (13 million were followed in all). Each time a read differed from one that the model allows by exactly one add of the writer whose keys share a slot:
once the model had it too early, and once too late. The client's exact check of the same run passed, so these look like false alarms too, but I did not trace them. Their excerpts did not reach back to the cause, since looking ahead uses up their 200 entries.
The guide has to guess because the moment of such a vote shows in no recorded message. Recording it would end the guessing.

### Traces, and the benchmark's audit

At 7424678, four planted bugs were each found within 4 s, and replayed in two fresh JVMs to the same violation and the same bytes. Without the bug each replay exited with 0. Two were refinements (`repeated-vote-stays-untold`, `forgotten-means-failed`),
and two were violations of progress, which had not been tried before (`window-is-never-freed`, `dead-source-is-never-given-up`). A fifth, `split-leaves-votes-untold`, was not found in 60 s, [as elsewhere](campaign.md).

| `bench` at | With | Transfers | Its audit |
|---|---|---|---|
| 77c1ff1 | Three each of `kill-leader`, `kill-coordinator`, `pause`, `split` and `move`, at 4,000/s | 778,161 | pass |
| 7424678 | Three each of `cut-off` and `kill-leader`, at 3,000/s, on a busy machine | 374,394 | pass |
| 7424678 | `--overload stubborn`, on 8 cores. It kept 108% of its peak, but took 13 s to work off the backlog, and the report says that it did not return to normal | 1,363,626 | pass |

### Repeated after the last change

At e72caaa, `audit --time 200s --churn` ran once, on the fresh seed 21213 and 4 + 1 nodes: 27 faults of all 26 kinds in 213 s, 41 splits and moves behind them, 421,791 operations. **It passed**, and so did 16 real power losses on that commit.

## A fourth look, before the commit path is rewritten

An independent review checked 7d67669 with a client and checker of its own, which are not part of the suite. **It found no violation.**

Each write carries a unique mark (a token in a list, a bit in a sum, or a key that is written or deleted once), so a read names the writes before it. The checker looks for a cycle among those
dependencies, real time, and the order of each connection. For that order it uses the interface's rule, which is weaker than that of [wire.md](../docs/wire.md#order): a pipelined `TXN` may pass
earlier reads and `TXN`s, and a read may pass those that share no key with it. It also checks atomicity, refusals, money, `ADDMIN` floors, declines, null `EXEC`s, ids that are resent or contested, and that `-EXPIRED` is neither early nor reversed.

| Run | Faults | Work | Result |
|---|---|---|---|
| Four runs of about 200 s, on six nodes and 8 busy cores | 51: kills of one node and of all, pauses, cuts, an empty or old disk while one replica lags and the third is paused, three former replicas on old disks and cut off together, splits and moves with and without a kill, drain, remove and join | 1,362,740 requests in pipelines of up to 200; 159,621 committed `TXN`s; 34,697 sent through several nodes | pass |
| `audit`, seed 60616 | One each of `stale-together`, `stale-in-turn`, `foreign-folder`, `hung-disk`, `join`, `drain`, `remove` and `kill-all` | 323,953 operations | pass |

**Can it fail?** It judged 20 hand-made histories rightly, five of them legal, and caught six doctored replies in a real record. On a real cluster it **missed** `deposed-leader-answers-reads` three times, under cuts and pauses with load.
It caught the bug once the leader was idle, then paused and cut off, and resumed with reads of newer writes waiting in its sockets. That agrees with [the guess](audit.md) that a read waits behind a leader's unacknowledged writes. Only the last of the four runs had this fault.

**Traces.** `silence-counts-as-no`, `deposed-leader-answers-reads` and `new-leader-drops-its-part` were each found, and replayed in two fresh JVMs with the same output and exit code 1. Without the bug each replay exited with 0.
`repeated-vote-stays-untold` was not found by the whole plan in 40 s on two threads.

**Not covered:** power loss, wrong clocks, the end of retention, `recover`, two processes with one id, automatic repair, overload, large values, `SCAN`, RESP3, and the place of `TXN.STATUS` in a pipeline's order. Only four replies were `-INDOUBT`, so nearly all
unknown outcomes came from broken connections and the client's timeouts. Floors and declines are held to bounds from overlapping requests. The audit's `stale-*-cut-off` faults were not run.

## A fifth look, after rounds and preallocated log files

An independent review checked d12206f, with the client and checker of the fourth look and with the audit. **It found no violation.** Each run was made once, on 8 cores of a busy machine.

| Run | Faults | Work | Result |
|---|---|---|---|
| The fourth look's client, seeds 80101 and 80202, about 200 s each | 31, of the same kinds as there | 998,437 requests; 109,546 committed `TXN`s; 566,650 constraints from the order of connections | pass |
| `audit --rate 4000 --crowds 2 --save-every 5000 --churn`, seed 86340597656400 | 17 of 14 kinds, with torn and flipped logs, and full, failing, slow and hung disks; 11 changes of placement | 1,489,910 operations. Each node with shards went through 53 to 78 segments, at least 15 of them preallocated | pass |
| `audit --rate 4000 --save-every 1000000`, seed 96218827989368 | 17: kills, torn logs, full disks and failing syncs | 839,312 operations; 44 to 50 segments, at least 16 of them preallocated | pass |
| `SharedLog` alone, with segments of 1 MiB | 192 kills. Of those, 109 left a preallocated file, 18 of them unfinished. We cut 33 short and filled 21 with random bytes | 2,243 segments | Every synced write was read back |

Thread dumps during the first audit showed lanes and network threads waiting for rounds. One set of dumps under the separate client showed none, so only the audit is known to have run with rounds.

The review also read the changes since 7d67669 to the runtime, participant, coordinator, placement, replication and `ConcurrentCalls`, and found no defect. Zeros cannot reach a live segment, because each step of
preallocation checks the sequence, opens, writes and closes under the lock that `extend` holds while it renames. Every wait for a round has a time limit, and work is queued before the wake-up. A lane now handles
arrivals strictly in order. That lock is not fair, so on a slow disk `extend` may wait for several steps, and a clean stop waits for the whole file. Both cost only time.

In the second audit, the kill of one node stalled requests for 7 s and for 11 s. Each came within about 5 s of a disk fault on another node, which may still have been recovering; we did not trace it.
In the first audit, the same fault stalled them for 94 ms.

**Not covered:** real power loss, so nothing here shows what a device keeps of direct and buffered writes to one file. `recover` and the wait of a sole member were only read. Traces were not replayed again.
The other gaps of the fourth look remain, and only one reply to the separate client was `-INDOUBT`.

The fourth look's client and checker were run again at 6884258, after the new admission control, with seed 149735: 15 faults, 524,847 requests, and no violation. That load is too light to have a client shed.
Under overload, only the ledger's own audit has been run.

## The frozen list, after the fixes to the known bugs

An independent check held the store to the 77 promises that were listed at faa236d, with the clients and the judge that were written then. Each node was its own process, on ten cores of a busy machine.
**The recorded runs found no wrong answer and no lost write, but several promises are still broken**; they are listed below the runs.

The *default acts* are load, overload, faults and resharding on six nodes, then wrong clocks, then the verbs. The *faults of disks* are twelve faults of disks and of identity. Eight *new faults* were added, under the same judge:

- Two nodes are lost for good while the third replica lags, and `recover` is run. This comes in four forms: plain, with the lost nodes waking afterwards, just after a split, and at a random moment near the end of one.
  The judged clients begin at the loss, before `recover`, and all that they are told must hold. A second client makes the earlier load, which is not judged.
- Two logs vanish while the third replica lags. The shards must stay unavailable. Then one log is put back and the whole history is judged, or else `recover` is run.
- One node is lost and all others restart. Two logs survive, so `recover` may lose nothing.
- A node is paused for three times the retention time, with transfers in its sockets that are meanwhile committed through other nodes.

| At | Run | Seed | Requests | Acknowledged writes traced | Result |
|---|---|---|---|---|---|
| 57b8907 | Default acts | 2354 | 901,214 | 178,607 | Held, but its record shows the breach of P59, which the judge did not look for |
| 57b8907 | All twelve faults of disks, in two runs | 2354 | 487,294 | 61,632 | Held |
| 57b8907 | Ten power cuts of all nodes | 2354 | 8,292 transfers | 6,910 | Held |
| 57b8907 | The same, with syncs that do nothing | 2354 | | | Broken at the first cut, as it must be |
| 57b8907 | Former replicas on old disks, with no load | | | | Held |
| 57b8907 | Plain `recover`; a log put back; the long pause | 2354 | 383,102 | | **The first broke P1, P11, P30 and P34**, all by one outage (see below). The others held |
| 57b8907 | `recover` after a split, as first written | 2354 | | | **Could not tell**, and was stopped. It cut a replica off before the child was founded, so the split stayed `pending`. It showed the breach of P59 |
| 57b8907 | `recover` with two lost logs, and with two that survive | 2354 | 66,985 | | Held |
| 57b8907 | The four forms of `recover`, after both corrections of the check | 2354 | 91,859 | 11,913 | Held |
| faa236d | The long pause, and lost nodes that wake | 2354 | 77,024 | | Both broken, as they must be: 602 transfers were applied twice, and acknowledged writes were lost. The other six were not tried on this commit |
| 06170ea | Default acts | 22852 | 1,072,170 | 199,137 | Held |
| 06170ea | All eight new faults | 22852 | 251,930 | 28,612 | Held |
| 06170ea | The known issues B16, B19, B21, B23, B24, B26 and B27 | | | | **Each showed its lost data or wrong answer** |
| a69c420 | Default acts | 11449 | 1,037,448 | 165,787 | Held |
| a69c420 | Seven faults of disks: flipped bits in tables and in logs, a shard moved back and removed nodes (both in place), a replaced node, a foreign table, full disks | 11449 | 235,421 | 30,342 | Held |
| a69c420 | The new faults, except plain `recover` and the one during a split | 11449 | 211,290 | 22,896 | Held |

**The outage.** Two of five founders had been removed by `recover`. All nodes were then restarted, one on an empty folder. That node counted the removed founders as silent and never began to serve, so every shard stayed unavailable.
The check had left out a step of the manual, which is to mark removed nodes in the description; with that step the same fault held. Still, the section on `recover` did not mention the step at 57b8907, and `status` advised giving up the node that was waiting.

**Broken promises.**

- **P59, one JSON document.** At 57b8907 a resharding verb that failed printed two. 4b1e27c fixed that, and a refused `split` printed one at a69c420.
- **P65, the interface's names, is unmet.** At 57b8907 its seven commands, `backup`, `restore` and `up --secure` were all unknown, and a node's description had no `http` address.
- **P1 to P4, P6 to P8, P36 and P54** are broken, in the wide form that the list gives them, by the seven known issues above. The scripts of the other known issues were not run.

**Not exercised:** P51, P56, P57, and P66 to P77. For most promises from P41 on, only some parts were tried. Nothing aims at the exact moment of [bug 18](bug-18-writes-during-recover.md), and the new faults do not meet overload or wrong clocks.

## The frozen list again, with faults behind the newer bugs

An independent review held 0192293f to the same 77 promises, with the same clients and an unchanged judge. Each node was its own process, on six cores of a busy machine, mostly with two runs at a time.
**The recorded runs, of 4.3 million requests, found no new bug. Nine known issues still break promises, and P65 is unmet.** Every fault of the earlier check that was run reached its precondition, and healed as the check expects.

The eight new faults of the last section were written afresh, as part of a set of 23:

- **Ten lose data for real, or try to, and then run `recover`.** Two nodes are lost while the third replica lags for 4 s, or for 50 s. In other forms the lost nodes wake, the command is killed three times among restarts, a split is under way,
  or the survivor is in the middle of a copy. In the rest, two folders, two tables, every log, or all three nodes of a splitting shard are lost. The judged clients begin at the loss, or after `recover` in the three forms that may cost a shard everything.
  A second client makes the earlier load. Its writes may be lost only in slots that `recover` names, and each of its transfers that is half applied must be listed, or fall under what `recover` says that it cannot know.
- **One puts back snapshots of running nodes**, and is judged in the same way.
- **Twelve are judged on their whole history.** One node is lost and all others restart. A backup is restored, by copies or in place, and a folder of the abandoned day turns up. Every topology is damaged, on three nodes or on four.
  All nodes are killed after two moves that the directory has not recorded. The others are a pause of four times the retention time, a hung disk that is replaced, splits among elections and deaths, two leaders that lose each other,
  a spare that cannot be reached, and a crowd that abandons large and wide reads.

Every run was at 0192293f.

| Run | Seed | Requests | Acknowledged writes traced | Result |
|---|---|---|---|---|
| Default acts | 71551 | 1,053,259 | 195,576 | Held, with 54 promises exercised |
| Default acts, without the verbs | 90417 | 1,053,897 | 174,437 | Held |
| All twelve faults of disks | 71551 | 452,173 | 55,766 | Held |
| Ten power cuts of all nodes | 71551 | 8,073 transfers | 6,873 | Held |
| The same, with syncs that do nothing | 71551 | | 482 | Broken at the first cut, as it must be. The cluster did not heal |
| Former replicas on old disks, with no load | | | | Held |
| `recover`: plain, with nodes that wake, interrupted, in a split, and with two folders lost | 71551 | 125,522 | 14,834 | **Four of the five reported P54**, by a mistake of the check (see below). All else held |
| Those four again after the correction, both faults of topologies, and the spare | 71551 | 226,847 | 28,911 | Held |
| `recover`: two tables, a copy, no survivor, every log, and one node lost | 71551 | 86,101 | 11,927 | Held. With two tables lost, no write was |
| Both restores, the snapshots, the moves, the pause, the hung disk, the splits, the leaders and the crowd | 71551 | 339,604 | 45,310 | Held |
| With 1,500 more requests a second: `recover` plain, in a split, interrupted and with one node lost, and a restore in place | 90417 | 502,928 | 179,591 | Held |
| With the same load: the moves, the splits, two tables, four topologies, and no survivor | 90417 | 483,529 | 159,144 | Held |
| `recover` after a lag of 50 s | 90417 | 22,251 | 2,962 | Held. It listed 6,402 transactions as `UNCERTAIN`, and 2 as `GUESSED` |
| The ten cases of `known-issues/run` | | | | **Nine showed their bugs.** B126 did not, and the node served again after 7 s |
| B126 once more | | | | It did not show. The node served again after 3 s |
| Single trials of P51, P56, P57, P65 to P71 and P73 to P77 | | | | **P65 was unmet. P70 and P77 were reported**, by mistakes of the check |
| The trials of P51, P65 and the checker again, with `bench` and three errors under `--json` (P59) | | | | **P65 was unmet. P67 was reported**, by a mistake of the check |
| `bench` again | | | | Held |

**The mistakes of the check.** An entry of `recover` names one slot for each part, and for the part that holds the id that is the id's own slot. The check had looked for the slots of both keys, and so missed about 75 entries in each run.
It now looks for the id's slot, with no slot that the transfer lacks. The three transfers that were looked up by hand were all listed. The trial of P70 compared the bytes of memory that one and four threads use, though both had found the same 288 states.
The trial of P67 gave `bench` a heap smaller than the launcher's, so the JVM did not start. The trial of P77 gave `view` the trace of a driven library, which it refuses with a clear sentence; the documents do not mention that limit.

**Broken promises.** Each is a known issue, and each was shown again by its own script.

- **P1, P3, P7 and P8** are broken by B19 and B26, in which old disks served an old value and confirmed a write that the cluster never got. B135 breaks P3 and P7 with an old value.
- **P21 and P23** are broken by B7, in which a resend with a new deadline was applied twice.
- **P34** is broken by B16 and B73, each of which left shards unavailable. The script of B16 does not try the loss of writes that the known issues describe.
- **P38** is broken by B70, in which a split did not end while elections recurred, and **P40** by B48, in which a busy shard was not repaired.
- **P70** is broken by B28, in which the order of a set decided a verdict.
- **P65 is unmet.** Its seven commands, `backup`, `restore`, `up --secure` and the `http` address do not exist. They were planned, and will not be built.

B126, which bears on P49, did not show in two runs. That does not prove it fixed, since its script depends on the speed of the machine.

**Not exercised:** P72, `test` in P66, and the tutorial in P77. P51, P56, P57 and the rest of P66 to P77 had only one or two trials each, and P67 and P68 only on a sound store. P12 is shown to mean synced, but not strictly synced twice.
The new faults were not tried on a commit that has their bugs, so it is not known how often they would draw them out. They do not meet wrong clocks, and nothing aims at the exact moments of B18, B140 and B141.

## The frozen list, after the fixes to B146 to B179

An independent review held 2f45ff08 to the same 77 promises, with the same clients and an unchanged judge. Each node was its own process, on eight cores of a busy machine, with two runs at a time.
**The recorded runs, of 2.8 million requests, found no new bug. The five known issues that were tried still break promises, and P65 is unmet.** Every fault reached its precondition and healed, and no run was repeated.

It ran all 23 faults of the last section, and added nine:

- **Two have slow syncs**, of 200 and 600 ms (B178). A leader is killed and stays down, and later all nodes are killed. Every shard took a write again within 2.7 s and 6.5 s of a leader's death.
- **Three strike a move** (B146). In one, members, newcomers or all nodes restart at random moments of four moves. In the other two, the old members go back in place to the start of the move and are cut off from the new ones, with or without one that kept running.
- **Two concern `recover`.** One is suspended among its orders, and goes on after a second has succeeded, while its chosen node is cut off (B148). In the other, clients hold watches across a real loss (B164).
- **One takes a shard's majority away** beside plain pipelines and a hundred clients that scan (B165, B171). It also tries the edges of the wire behind B166 to B168.
- **One restarts all nodes of 256 shards** that cite each other (B147). They were healthy after 7.5 s.

Every run was at 2f45ff08, and every run that takes a seed had 32786.

| Run | Requests | Acknowledged writes traced | Result |
|---|---|---|---|
| Default acts | 1,191,833 | 205,189 | Held, with 54 promises exercised |
| All twelve faults of disks | 453,311 | 55,666 | Held |
| Ten power cuts of all nodes | 7,923 transfers | 6,937 | Held |
| `recover`: plain, with nodes that wake, interrupted, and in a split | 91,823 | 10,451 | Held |
| `recover`: two folders, two tables, a copy, and no survivor | 85,322 | 10,768 | Held |
| `recover`: every log, one node lost, a lag of 50 s, and four topologies | 103,408 | 11,849 | Held. After the lag it listed 6,703 transactions as `UNCERTAIN`, and 2 as `GUESSED` |
| A restore from copies, the snapshots, the moves and the crowd | 135,124 | 18,193 | Held |
| A restore in place, three topologies, the leaders and the hung disk | 123,017 | 18,156 | Held |
| The splits, the pause and the spare | 170,038 | 23,274 | Held |
| New: the suspended `recover`, syncs of 200 ms, and restarts in mid-move | 122,887 | 14,425 | Held. The suspended command announced 15 more restarts, and no write was lost |
| New: three old members, the watches, and the shard that is down | 130,314 | 14,352 | Held |
| New: old members beside one that runs, syncs of 600 ms, and 256 shards | 193,315 | 9,673 | Held |
| Single trials of P51, P57, P59 and P65 | | | **P65 was unmet.** The others held |
| `known-issues/run B7 B16 B19 B26 B28` | | | **All five showed their bugs** |

**Broken promises.**

- **P1, P3, P7 and P8** are broken by B19 and B26, in which old disks served an old value and confirmed a write that the cluster never got.
- **P21 and P23** are broken by B7, in which a resend with a new deadline was applied twice.
- **P34** is broken by B16, which left a shard unavailable.
- **P70** is broken by B28, in which the order of a set decided a verdict.
- **P65 is unmet.** Its seven commands, `backup`, `restore`, `up --secure` and the `http` address do not exist.

There was no time for the scripts of B135, B73, B48, B70 and B126. They are still open, so P38, P40 and P49 cannot be called kept either.

**Not exercised:** P56, P66 to P69, and P71 to P77. P70 was tried only by the script of B28. P12 is shown to mean synced, but not strictly synced twice, and the control with syncs that do nothing was not repeated.
For most promises from P41 on, only some parts were tried. The nine new faults were each run once, and not on a commit that has their bugs, so it is not known how often they would draw them out. None of the 32 added faults met overload or wrong clocks.
Nothing was aimed at B149, B150, B163, B169, B170, B172 to B177, or B179.

## The frozen list, after the fix to B180

An independent test held 10792341 to the same 77 promises, with the same clients and an unchanged judge. Each node was its own process, on six cores of a busy machine, with two runs at a time.
**The recorded runs, of 2.7 million requests, found no new bug. All eleven known issues still break promises, and P65 is unmet.**

It ran 19 of the 32 faults that the last two sections added, and added eleven:

- **Four have a member miss a move** (B180). It is cut off, paused or restarted, while two nodes go back in place and the newcomer is down. The newcomer is a founder, or has joined since the snapshots.
- **Five are an operator's.** A backup is copied over newer files (B169), two loads meet in one folder (B170), a replacement takes a dead node's address (B177), and one node of a pair is replaced (B176).
  The fifth has scans with long patterns, `locate` in two locales, and a join through a node that allows `FLUSHALL` (B172, B173, B175).
- **One counts keys** through every node across a `recover` in mid-split (B174), and **one restarts a majority 66 times** and then interrupts a refill (B179).

Every run was at 10792341 unless it says otherwise, and every run that takes a seed had 15015.

| Run | Requests | Acknowledged writes traced | Result |
|---|---|---|---|
| Default acts | 898,580 | 147,526 | Held, with 54 promises exercised |
| All twelve faults of disks, in two runs | 443,881 | 54,272 | Held |
| Ten power cuts of all nodes | 8,557 transfers | 7,121 | Held |
| New: the four missed moves | 198,328 | 18,026 | Held |
| Three of those at 2f45ff08, before the fix | 411,047 | | Two broke P1, P3, P34 and P36, as they should. The one with a paused member held, so it shows little |
| New: the operator's five | 86,518 | 13,088 | Three held. **The loads and the pair could not tell**, by mistakes of the check |
| Those two again, and the loads a third time | 38,977 | 5,515 | The pair held. The loads could not tell, and held once the check was corrected |
| New: the 66 restarts | 14,557 | 2,188 | Held |
| New: the counts. Also the watches, and the shard that is down | 73,648 | 8,508 | Held |
| Four faults of moves | 290,140 | 35,301 | Held |
| `recover` plain and in a split, the snapshots, and the splits | 106,811 | 12,321 | Held |
| Both slow syncs, both restores, the suspended `recover`, and 256 shards | 460,553 | 15,485 | Held |
| Four topologies, the hung disk, and every log | 79,582 | 11,105 | **P25 was reported**, because the machine's clock moved. All else held |
| The three scripts that broke the first fixes of B164 and B180 | | | Passed |
| Single trials of P51, P57, P59 and P65 | | | **P65 was unmet.** The others held |
| All eleven cases of `known-issues/run` | | | **All showed their bugs** |

**The mistakes of the check.** It looked for a load's rows in the wrong folder, and drained a node of a pair, which is refused. The judge takes the wall clock to keep step with its timer, but in one run it jumped by 11 s and by 13 s, and gained 5 ms a second.
So 137 replies of `-EXPIRED` looked early. That run was not repeated. Timed by the clients' own wall clock, which their deadlines record, none of its 215 was early.

**Broken promises**, each by a known issue:

- **P1, P3, P7 and P8** by B19 and B26, **P3 and P7** by B135, and **P2 and P10** by B23, in which a client saw half of a transfer.
- **P21 and P23** by B7, **P34** by B16 and B73, **P38** by B70, **P40** by B48, **P49** by B126, and **P70** by B28.
- **P65 is unmet**, as before.

**Not exercised:** P56, P66 to P69, and P71 to P77. P12 is shown to mean synced, but not strictly synced twice. For most promises from P41 on, only some parts were tried.
The other seven new faults were not tried on a commit that has their bugs, and the counts are not known to have met the moment of B174. Of B176, only the report of `status` was tried. None of the added faults met overload or wrong clocks on purpose.

## The frozen list, after the fixes to B183 to B186

An independent test held dc66bf1d to the same 77 promises, with the same clients and an unchanged judge. Each node was its own process, on seven cores of a busy machine, with two runs at a time, for 25 minutes in all.
**The recorded runs, of 2.1 million requests, found no lost write and no wrong value beyond what `recover` admitted. One run reported P15.** No run was repeated.

It added four faults:

- **All disks of a shard go back in place** while the other shard keeps running, and is paused as they start (B23's canvass).
- **The same with a restart of all**, after which the shard that waits is asked to split before `recover` (B183).
- **A split ends while two of its nodes have heard only of its start**, and the other two machines are lost (B184).
- **Every log is lost** after one split that was rolled back and three that were not (B186).

Every run had the seed 2037.

| Run | Requests | Acknowledged writes traced | Result |
|---|---|---|---|
| Default acts | 1,156,077 | 160,600 | Held, with 54 promises exercised |
| All twelve faults of disks | 460,328 | 57,767 | Held |
| Ten power cuts of all nodes | 8,199 transfers | 6,688 | Held |
| The four missed moves, in two runs | 201,494 | 17,162 | Held |
| The backup over a folder, the taken address, and the pair | 69,273 | 10,040 | **P15 was reported in the pair.** All else held |
| The patterns, the loads and the counts | 64,191 | 9,561 | Held |
| New: the canvass, and the open split | 24,790 | 3,587 | Held. No half transfer was shown before `recover`, which listed each one |
| New: the founding, and the lost splits | 21,735 | 3,154 | Held |
| The watches and the suspended `recover`, in two runs | 66,396 | 6,080 | Held |

**P15.** Two clients watched an absent key before a `recover`, and their `EXEC` was null, though nobody had written the key. That is the recorded cost of [B164's fix](bug-164-watch-across-a-recovery.md), and the list puts
promises about data under *No recovery*. But at this commit `docs/wire.md` says, without that exception, that `EXEC` is null only when a watched key was touched.

**Left out, for lack of time:** the 66 restarts, seven of the nine faults behind B146 to B179, the 23 faults before those, the single trials, and `known-issues/run`. So the open bugs were not tried, and the promises that they break cannot be called kept.
P56, P65 to P69 and P71 to P77 were not exercised. P12 is shown to mean synced, but not strictly synced twice. The four new faults were each run once, with no control, and not on a commit that has their bugs.
In three of them the judged clients began only after `recover`, and the load before it was held against what `recover` said. No added fault met overload or wrong clocks.

## The frozen list, after the fixes to B187 and the second parts of B23, B184 and B186

An independent test held 25148a28 to the same 77 promises, with the same clients and an unchanged judge. Each node was its own process, on five cores of a busy machine, with two runs at a time, for 53 minutes in all.
**The recorded runs, of 2.7 million requests, found no new loss of data and no new wrong value. All eleven known issues still break promises, P65 is unmet, and `recover` now breaks a small part of P54.**

It ran 20 of the 47 faults that earlier sections added, and added eight:

- **Wide writes** go to all of 256 shards, and all nodes then restart in heaps of 512 MiB (B182).
- **Two have a shard go back in place, serve and split** before `recover` (B187). In one of them the parent's nodes are lost, and the child restarts.
- **Two put every log back to before a split** that only one table has saved. If it is the child's, new splits follow under load (B186). If it is the parent's, `recover` is killed as it makes the split again (B188).
- **One kills a node as a split is asked for** (B184), **one has a replica lag during the canvass** (B23), and **one sends a pipeline again** as go-redis does (B185).

Every run was at 25148a28, and every run that takes a seed had 26432.

| Run | Requests | Acknowledged writes traced | Result |
|---|---|---|---|
| Default acts | 847,837 | 101,206 | Held, with 52 promises exercised. It did not reach the faults of P40 and P45 |
| The main act with only those two faults | 254,915 | 43,366 | Held |
| The main act after a `recover`, with two children whose ids have ten digits | 417,628 | 58,114 | Held |
| All twelve faults of disks, in three runs | 507,892 | 61,183 | Held |
| Ten power cuts of all nodes | 9,586 transfers | 6,982 | Held |
| New: the forgotten split, the dead node at a split, and the killed `recover` | 50,286 | 7,685 | **The killed `recover` broke P54** (B188). The others held |
| New: the wide writes | 17,346 | 2,126 | Held. No folder passed 381 MiB, and all was healthy 27 s after the start |
| New: both losses before a split, the lagging replica, and the pipeline | 42,279 | 5,848 | **The pipeline broke P31** (B185), since one `INCR` ran four times. The others held |
| The canvass, the open split, the founding and the lost splits, in two runs | 38,479 | 5,496 | Held |
| The four missed moves and the taken address, in three runs | 230,490 | 21,947 | Held |
| Restarts in mid-move, and `recover` in a split | 102,331 | 13,530 | Held |
| Syncs of 200 ms, and every log lost | 18,384 | 1,656 | Held |
| The crowd of readers, and a restore in place | 49,634 | 6,793 | Held |
| Three topologies | 17,801 | 2,490 | Held |
| A plain `recover`, and the snapshots of running nodes | 28,773 | 3,307 | Held |
| The suspended `recover`, and the shard that is down, in two runs | 86,896 | 7,284 | Held |
| `recover` on a healthy cluster and then a split, twice, with a control | | | **P54 was broken both times** (see below) |
| The same, after which all logs go back, and `recover` and the split are repeated | | | Held. The second child got another id |
| `check --all --time 10s` (B181) | | | It ended after 11.8 s, as inconclusive |
| Single trials of P51, P57, P59 and P65 | | | **P65 was unmet. P57 was reported**, by a mistake of the check. The others held |
| P57 again, after the correction | | | Held |
| All eleven cases of `known-issues/run`, in two runs | | | **All showed their bugs** |

**P54.** The list says that `recover` changes nothing on a healthy cluster. Since B186's fix it changes the ids of all later children: the first was 1210427048, and in the control it was 2. No data was harmed, and `docs/running.md` admits the change.
Both clusters drew the same id, because the lot depends only on the epoch until the directory has begun an era. No case was found in which that does harm.

**The mistake of the check.** The trial of P57 turned "format 6" into "format 7", but folders now have format 7, so it changed nothing and the node rightly started. It now writes format 99 over any version.

**Broken promises**, each by a known issue:

- **P1, P3, P7 and P8** by B19 and B26, **P3 and P7** by B135, and **P2 and P10** by B23.
- **P21 and P23** by B7, **P31** by B185, **P34** by B16 and B73, **P49** by B126, **P54** by B188, and **P70** by B28.
- **P65 is unmet**, as before.

**Left out, for lack of time:** 27 of the earlier faults, among them the 66 restarts, the old members in mid-move, the watches across a loss, and seven of the ten real losses. P66 to P69 and P71 to P77 were not exercised, and P56 only by the wide writes.
P12 is shown to mean synced, but not strictly synced twice. For most promises from P41 on, only some parts were tried. The eight new faults were each run once, with no control, and not on a commit that has their bugs.
In six of them the judged clients began only after `recover`, and in four of those the load before it was held against what `recover` said. No added fault met overload or wrong clocks.

## The frozen list, after the fixes to B189 to B193 and the last parts of B23

An independent test held 3b604f65 and then 064227c6 to the same 77 promises, with the same clients and an unchanged judge. In the store, the two commits differ by one line of the canvass.
Each node was its own process, on four cores of a busy machine, with one run at a time, for 50 minutes in all.
**The recorded runs had 1.6 million requests. The stock faults broke no promise. One new fault lost confirmed writes, both times that it was run: nodes that a restore has given up serve their own clients for a moment when they wake.**

It added five faults:

- **Three of four nodes freeze**, are given up by `recover`, and wake under load (B189). One of them is then started though it is described as removed (B191).
- **Two nodes join after a backup**, get most replicas of each shard, and freeze. The backup is restored, `recover` is run, and they wake under load (B189).
- **Every log is lost after a split**, and a lower split is asked for during `recover` (B192). A child with a drawn id is then moved (B190).
- **Every log goes back to before a split**, which is made again without a `recover` (B193). A founder's folder is then offered under a new address (B191).
- **A shard's nodes restart under load** while their link to another shard's leader is cut (B23).

The first three runs had the seeds 651, 652 and 653, and all others had 654.

| Run | Commit | Requests | Acknowledged writes traced | Result |
|---|---|---|---|---|
| Default acts | 3b604f65 | 937,617 | 135,314 | Held, with 53 promises exercised |
| All twelve faults of disks | 3b604f65 | 518,447 | 64,641 | Held |
| Ten power cuts of all nodes | 3b604f65 | 8,822 transfers | 7,271 | Held |
| New: the three frozen nodes, and the two that joined | 3b604f65 | 24,308 | 3,680 | **The two that joined lost confirmed writes.** P28 and P41 were reported by mistakes of the check |
| New: the lower split, and the split that is made again | 064227c6 | 17,564 | 2,672 | The first held. **P60 was reported** in the second, by a mistake of the check |
| The two that joined, as a control in which no client connects to them | 064227c6 | 15,083 | 2,353 | Held |
| The two that joined, again | 064227c6 | 14,431 | 2,040 | **Confirmed writes were lost again** |
| The three frozen nodes, after the correction | 064227c6 | 8,806 | 1,247 | Held. All three exited with 0 |
| New: the restart beside a cut link | 064227c6 | 32,658 | 3,932 | Held. The shard served after 3.4 s, while the link was still cut |
| The canvass | 064227c6 | 12,328 | 1,825 | Held. No half transfer was shown before `recover`, which listed each one |
| The split that is made again, after the correction | 064227c6 | 9,986 | 1,518 | Held |
| The lagging replica in a canvass | 064227c6 | | | It was cut off when time ran out, and could not tell |

**The lost writes.** The two nodes that woke were a majority of each shard in the history that had been given up, and clients still had connections to them. They answered `+COMMITTED` for 66 ids within 1.3 s of waking in one run, and for 112 within 2.4 s in the other.
They then learned the cluster's topology and erased their replicas, and those writes with them. No link was cut, and no id had gone to another node. The control held, so B189's fix does protect the recovered cluster and its clients.
The judge reported P1 to P4, P8 to P11, P19 to P22, P24 and P26 in both runs, and P15 and P18 in one each. That also breaks P6, and P53's promise that no later write is lost.
At these commits `docs/running.md` admits this for nodes that `--lost` has named. But it says that a folder from a history which a restore gave up does no harm, and the known issues do not name this route of [B189](bug-189-given-up-nodes-overrule-a-recovery.md).

**The mistakes of the check.** It started two nodes with a second garbage collector, so their JVMs refused to run, and that was reported as P41 and P60. It also did not tell the judge that woken nodes may stop, so their closed connections were reported as P28.
Both mistakes were corrected, and the faults were run again with the same seed.

**Left out, for lack of time:** all other faults that earlier sections added, among them the 27 that the last section left out and those behind B185 and B188. The single trials and `known-issues/run` were not run either.
So the open bugs were not tried, and the promises that they break cannot be called kept. The three stock runs were not repeated at 064227c6. Two of B191's four parts were not tried, nor were B194 to B201.
P56, P57 and P65 to P77 were not exercised. P12 is shown to mean synced, but not strictly synced twice. For most promises from P41 on, only some parts were tried.
Only one new fault had a control, and none was run on a commit that has its bug. In four of them the judged clients began only after the loss. No added fault met overload or wrong clocks.

## The frozen list, after the witness, generations, deadlines and dated ids

An independent review ran the frozen list on two commits, with the seed 3139 at 0376dfc9 and 59144 at 68c84c75. Up to five clusters shared ten cores, so the rates mean nothing.
**No run showed a lost write or a wrong answer. One stock fault left a cluster unavailable for good.**

| Run | Commit | Requests | Result |
|---|---|---|---|
| Default acts | 0376dfc9 | 962,995 | Held, with 56 promises exercised and 151,315 acknowledged writes traced |
| All twelve faults of disks | 0376dfc9 | 584,776 | Held |
| Ten power cuts of all nodes | 0376dfc9 | 12,005 transfers | Held |
| The ledger on 12 processes, at 2,000 a second, beside other clusters | 0376dfc9 | 104,020 transfers | The audit passed. The waits were far beyond their limits, and 9,259 requests had no final answer in 15 s |
| The same, alone on the ten cores | 0376dfc9 | 104,020 transfers | The audit passed, and all were answered. The p99 was 1.7 s, with one bad window of four |
| New: `main` and `clocks` with the added requests | 0376dfc9 | 624,996 and 265,303 | Held |
| New: seven power cuts that take the witness too | 0376dfc9 | 6,961 transfers | Held |
| New: all disks go back in place, and the latest ones return | 0376dfc9 | 60,539 timed | The data held. **P82 was reported**, see below |
| The same, alone on the ten cores | 0376dfc9 | 42,327 | Held |
| New: the same with the witness away; two disks go back beside a replica that lags | 0376dfc9 | 52,164 and 49,813 | Held |
| New: the witness is away, then `resume` and another witness; the witness hangs | 0376dfc9 | 68,896 and 57,569 | Held |
| New: five pauses with input waiting, and then a shard that is away | 0376dfc9 | 82,738 | Held |
| New: two paused nodes are given up, and wake | 0376dfc9 | 33,469 timed | **P1, P11, P30 and P34 were reported**, by a mistake of the check |
| The same after the correction; and with the two running on, cut off | 0376dfc9 | 34,160 and 43,408 | Held. All 20 half transfers of each were listed, and stayed `-UNCERTAIN` across a restart |
| Default acts | 68c84c75 | 1,020,977 | Held, with 57 promises exercised and 193,176 acknowledged writes traced |
| Eleven faults of disks | 68c84c75 | 495,957 | Held |
| The twelfth, `replaced-wakes` | 68c84c75 | | **P34 is broken**, and so nothing could be read back a second time (P1, P11, P30) |
| Ten power cuts of all nodes | 68c84c75 | 9,411 transfers | Held |
| New: the given-up nodes that wake; the two disks that go back | 68c84c75 | 35,874 and 51,366 | Held |
| Controls: all disks go back; the five pauses | d98a959a | | Both failed, as they must. 1,934 acknowledged writes were gone in the first, and old input was run after every pause in the second |

**A process that outlives its replacement is taken for an old disk.** Node 0 was paused, and a second process with its id caught up on an empty folder. The first woke, and the second was stopped.
The first caught up without a restart, `status` had every node `up` and every shard `healthy`, and all keys were read. Then all nodes were killed and node 1 was erased.
No shard served again: `status` said that node 0's disk had gone back, and that the cure was `recover --accept-data-loss`. One lost disk must not need that.
By reading, `ReportedMarks` drops each report whose serial is below the replacement's, so the record keeps the replacement's mark. That code is the same at 0376dfc9, where the seed happened to erase the replaced node itself.

**The 2 s.** In one run, 21 refusals took up to 2.8 s. Each answered the first request of a connection to a node that had just started, while five clusters shared the cores.
A client cannot see when the node read a request, or whether its threads got to run, so this run could not tell. No other run of these two commits showed such a wait.
The judge allows 2.5 s, and excuses waits that overlap a pause of the node, a stall of the client or a spell of overload.

**The mistake of the check.** After `recover --lost` it did not mark the lost nodes as removed in the description, which the manual asks for. A survivor on an erased folder then waited for them.
The fault now marks them, and was run again with the same seed and assertions. A second reader was asked to check that correction, and had not answered when this was written.

**What the check gained.** P78 to P87 are: old disks serve nothing, the witness is needed only as stated, undated ids are kept, dated ids, the 2 s, input from before a pause, the refusal words, given-up nodes, `-UNCERTAIN`, and merged writes.
In every run the judge now demands each refusal's own word, times each reply, and lets no undated id be forgotten. The stock runs send what they sent before, except that the control of P21's script has a dated id, since no other is forgotten.
The added requests date half of their ids, resend undated ones after the retention time, and send pipelines of up to 80 plain commands.

**Left out.** No bug was planted in a node, and the judge's own self-test was not run after these changes. The faults that earlier sections added were not run, nor an interrupted `recover`, a copied cluster or `--witness none`.
No added fault met overload or wrong clocks. The benchmark's waits were not compared with those of d98a959a. Nothing after 68c84c75 was checked.

## The frozen list, after backups, zones, demotion and reads without locks

An independent review ran three builds, with up to eleven clusters on twelve cores. **Within the stated limits, no run lost a write or gave a wrong answer. The 2 s of P82 were missed in eight runs, and the cause is not known.**

- **A** is 868163aa merged with 37748b8a, ca657aa6 and 9003a08e, with the seed 120065. It has the wait for funds. A conflict that 37748b8a had left in `ParticipantSettings` was resolved to its first side.
- **B** is 43c100c7, which lacks that wait. Its `main` had the seed 77412, and the rest 120065.
- **C** is ce6c7dfd merged with 65e13e38, with the seed 90311.

| Run | Build | Requests | Result |
|---|---|---|---|
| `main` | A | 766,589 | The data held, with 126,729 acknowledged writes traced. **P82, 22 times** |
| `main`, with only the rarer faults | B | 577,568 | Held |
| `main` | C | 570,807 | The data held. **P82, 10 times** |
| `clocks` | A | 247,060 | The data held. **P82, once** |
| `verbs` | A | | Held |
| Eleven faults of disks | A | 505,613 | Held |
| The twelfth, `old-disk-in-place` | A | 50,104 | The data held. **P82, once** |
| The same, alone on the cores, to see whether crowding matters | A | 40,577 | Held |
| Ten power cuts of all nodes and the witness | A | 9,632 transfers | Held |
| Two disks go back; all do; given-up nodes wake | A | 45,498; 42,575; 32,900 | Held |
| Five pauses with input waiting | C | 67,067 | Held |
| The witness is away | C | 58,776 | The data held. **P82, 5 times** |
| New: backups in a row, through kills, cuts, splits and moves | A | 144,593 | Ten were right, and one of them was restored. **P88 was reported**, by a mistake of the check |
| The same after the correction | B | 187,799 | Held, with twelve backups |
| New: a zone is cut off, one is paused, and one dies and returns erased | A | 117,612 | Held |
| New: two nodes restart while the third has long been away | A | 91,020 | They served each time, and the data held. **P82, once** |
| New: an old disk beside a demoted member | A | 98,711 | The data held. **P82, once** |
| New: an empty disk beside one | A | 88,294 | Held |
| New: each shard restarts while the other is out | A | 105,707 | Each served about 8 s after its nodes listened, and the data held. **P82, once** |
| New: seven `SIGTERM`s | A | 112,864 | Held. Each exit took under a second, and no uncontended `TXN` was refused or left in doubt |
| New: tokens that move among keys, read by `MGET` and `EXISTS` through faults | A | 74,707, and 4,196 such reads | Held |
| New: loaders of 30,000 ids that never resend, and that send each twice | A, and B with a stricter sum | | Held. None of the first was refused, the second were shed, and a modest client was always served |
| New: d98a959a is killed under load, and upgraded | A | 60,084 | Held |
| New: a shard and the witness go back while another shard is paused; then a split, or a restart | A | | No read joined the two |
| The former scripts of B197, B206 and B207 | A | | Passed |
| The former script of B208 | A | | **It still serves an old value**, within the first limit. The README lists that |

**The 2 s.** The 42 late replies took 2.5 to 3.4 s. Each came from a node that had been started some seconds before, on crowded cores. An earlier check saw that too.
But crowding may not be all. In five runs the only late reply was a refused `MGET` or `EXISTS`, and in at least three of them it came a second after those on connections that had opened with it.
Reading found no cause, and twelve starts that were aimed at it had no wait over 1.7 s. So P82 cannot be called kept just after a start.

**Found by reading.** A child that was split off while a comparison of logs was deferred did not inherit the unchecked slots, and so could have served half a transaction. Such a split now waits. The fault itself was never run.

**The mistake of the check.** A fault killed the only node that `backup --connect` named, 0.3 s after the command began and before its first contact. Just that failure is now excused. A second reader confirmed that this cannot excuse a backup that has begun.

**What the check gained.** P88 to P94 are backups, zones, local restarts, `SIGTERM`, reads without locks, overload and old folders.
Each backup is exported and held against the history: whole transactions, all that was acknowledged before it, no writer's read that contradicts it, and balances that are the sums of its receipts. As a control, it must fail against a later time.
A request that a stopping node leaves unanswered is judged as refused. A refused `PING` now counts as listening, which is all that the check asks it for.

**Left out.** No bug was planted, the judge's self-test was not run, and only the backups had a control. The two runs of `main` with all faults lasted 4.5 and 3 minutes. The faults of disks were not repeated on C, and nothing after C was checked.
Slow nodes, hot shards, a killed backup, a backup through a restart of most replicas, `node --found --restore` and tables larger than memory were not tried. Nor were P51, P56, P57 and P65 to P77.

## After the new locks, the worker threads, the feed and users

An independent review ran five builds, with up to fourteen clusters on 12 to 16 shared cores. **Within the stated limits, no run lost a write or returned a wrong value. Three promises were broken: the 2 s of P82, the error word of P17, and the clean log of P35.**

| Build, seed | Run | Requests | Result |
|---|---|---|---|
| 3c755214, 207989 | `main`, with 178,453 lines of the feed | 804,568 | Held |
| | `clocks` | 258,598 | **P82, once** |
| | `verbs`, and the twelve faults of disks | | Held |
| | Ten power cuts of all nodes and the witness | 9,652 transfers | Held |
| | Backups through faults, and a restore with receipts | 162,175 | **P82, once** |
| | Two nodes restart while the third has long been away | 87,274 | **P17, twice** |
| | The other 15 scenes of the last check | | Held |
| | New: 18 nodes, with seven faults while delegates gave 63,861 answers | 152,548 | **P82, once** |
| | New: a standing flood and faults, with 32 s of worker threads | 708,101 | **P82, 9 times** |
| | New: TLS and a restricted user. Six users are revoked while a node is away, and strangers try every node | 117,598 | None of 4,407 answered tries got a value. **P35** |
| | New: the feed while one clock jumps by up to a year | 59,818 | Held |
| | The former scripts of B197, B206, B207 and B230 | | Passed |
| | The former script of B208 | | It still serves an old value, within the first limit |
| 5fdf4ba5, 302348 | `main`; `clocks`; `old-disk-in-place` | 735,391; 201,043; 66,192 | **P82: 8 times, 9 times and once** |
| | TLS and users | 136,790 | **P35, and P82 3 times** |
| | Ten power cuts, `verbs`, delegates, backups, three more faults of disks and three scenes | | Held. The rest gave way to a newer build |
| c5d22db1, 432116 | `main`; the flood; the upgrade from d98a959a, now with its ranges | 833,842; 747,109; 57,845 | **P82: 4 times, 7 times and once** |
| | The twelve faults of disks, ten power cuts and two scenes | | Held |
| 7c457173, 207989 | The flood; `clocks`. This build has the first cure for P82 | 683,990; 249,461 | **P82: 3 times and twice** |
| d521ec21, 517565 | `main`, with 156,460 lines of the feed | 900,465 | **P17 38 times, and P82 once** |
| | The twelve faults of disks, ten power cuts, `verbs` and the upgrade | | Held |
| d521ec21, 207989 | The flood; TLS and users. This build has both cures for P82, and that for P35 | 692,479; 99,377 | **P82: 19 times and once** |
| | `clocks`; two nodes restart while the third has long been away | 262,583; 90,146 | Held |

**The 2 s.** The last check blamed nodes that had just started, and that was mostly wrong. Of the 50 late replies before d521ec21, 47 were to reads, 41 of them `MGET`s, and the longest took 6.0 s.
A read that waits in its connection for an earlier call on its key reaches the coordinator after the calls behind it. The coordinator timed calls in the order in which it got them, and 7c457173 cures that.
Its admission also refuses only from the head of a client's queue, where such a read stands behind calls with later deadlines. Both causes were found by reading.
**Curing both was not enough.** d521ec21 had 21 late replies, 16 of them to `MGET`s, and the longest took 3.6 s. The rest of the cause is not known, and crowding may be part of it.

**P17.** A node on an empty disk refused `WATCH`, since it had yet to learn the users. The `EXEC` ran nothing, but got `-EXECABORT` in place of `-REFUSED`. A script that was aimed at this never met that moment.
d521ec21 still did so if the commands inside `MULTI` were refused too. 2710c07b is meant to cure that, and this check has not run on it.

**P35.** A node logged an error with a stack trace for each TLS client that had hung up during its handshake.

**The operator's guide** was followed from the archive of e2c3da7a, as an unprivileged user and without systemd: deploying, replacing a node, a lost majority and restoring. Every command was tried on foreign keys, with and without a login.
One leak was found. A user who could only write a key could read its number exactly, since `ADD` declines on overflow. Such an `ADD` now needs the right to read. Odd and huge arguments of the new commands, and damaged cursors, did no harm.

**What the check gained.** P95 to P101 are receipts, ranges, the new string commands, the feed, users, delegates and worker threads. Receipts are reads in the judge's serial orders.
The feed is replayed on a backup, and each transaction's conditions and receipt must hold at its place. Its reader is killed now and then, and a reversed feed must fail. In runs with the new requests, a third of the nodes see six processors, so that some have several loops.

**Mistakes of the check.** The new judge took a number beyond 64 bits for an integer, overlooked a `TXN`'s own write before its `GET`, and held backups against empty receipts. Three saved histories and a trial run were judged again after the corrections, and the table has those verdicts.
The corrections have had no second reader. The self-test then caught all 29 forgeries, though none of them is of a new promise.

**Left out.** No bug was planted. A rolling upgrade, a forged peer, the Java client, the feed's expiry and tables larger than memory were not tried. Nor were P51, P56, P57 and P65 to P77.

### After the fix for `MULTI`

At 2bc55b17, the author of that fix ran two of the review's scripts unchanged, with the seed that had failed, 517565. So this is no independent run.
`main` held all 46 promises that it exercised, in 937,594 requests, and the power cuts passed. The other scenes were not repeated. Nothing was changed for the late replies, so their absence here is no cure.

## After leases, and the fixes of B233 to B455

An independent test judged 8ad401e9 in 45 runs with 3.7 million requests: the 31 faults of `disks` and `known`, `main` twice, `clocks`, and 11 new faults. Those were leases, a flapping share, no witness, clones, `recover` under load, cut off and interrupted, a rolling upgrade, growth from one node, and restarts amid changes of the directory. It also ran `verbs` and ten power cuts. It found no new bug in the code.

| Broken | Shown by | Cause |
|---|---|---|
| P1, P3, P4, P7, P8 and more, with at least 636 writes lost | `witness-goes-back` | B243 |
| P34 | `dead-newcomers` | B197, before moves had two stages |
| P81 | `start-unheard`, `leases` | The witness and one node out together stop every node. That is the cost of leases, and held at 305d4910 |
| P78, P79 | `all-go-back-witness-away`, a read-only share | A stale record needs `resume`, even on the latest disks (B236) |
| P117 | Its script | An old cursor gets an error (B256) |
| P162 | `main`, `leases` | A library's refused `TXN` gets `-INDOUBT` (B250). Judged again as refusals, none took effect |
| P127, P161 | The rolling upgrade | Only on nodes that still ran 0.1.0 |

**Limits.** Each aimed fault was judged once. Four clusters shared four cores, so 507 late replies were excused as stalls. Users, TLS, real libraries, the archive, and most promises of the checker and of monitoring were not judged.

## On 7abcf311

`run --acts main --minutes 1.5` on a quiet machine: 58 promises held, and none broke. Its verdict is inconclusive, since so short a run did not exercise P7. A run of the default length was stopped by a time limit of 8 minutes before its verdict. The other acts ran only [before the fixes](independent-tests-before-0.3.md).
