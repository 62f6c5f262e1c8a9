# The plan runs a node's protocol

**The problem.** A node built its replicas with a shard id, and no check did. So a node's votes and decisions went in wrappers with log positions, and its leaders verified recovery points, while every check
took the other branch. The shard's model threw on a wrapper, and `conform` took them off. An independent review found it by reading the wiring. The report of `check` had listed those messages under `never takes` all along.

## What was chosen

| Question | Options | Chosen |
|---|---|---|
| Where a machine is built | A constructor for each use; one `Blueprint` with the factory and the interfaces | The blueprint. It showed at once that no check bound the coordinator's `departures`. A replica reads its group from its address, so it cannot be built without one |
| Where the position goes | Wrappers made as a message leaves; a field, set as it is made | The field. It is the position of the write that the message waits for, so it does not depend on timing. `LeadershipStart` and `DependOn` became fields too, which saves a local message for each write that decides |
| How a model matches a position | It counts commands; it chooses among all numbers; a refinement mapping erases them | The mapping, `SharedModel.abstractionOf`. A shard's model has no log, and a recovery point has a random name. The log's model still predicts the count, and monitors judge the real numbers |
| Who owns a replica in the checks of one log | A switch in the replica; a model of its owner | The model |

## What it cost the exhaustive searches

Millions of states, with the same bounds.

| Check | Before | Real fetchers, free owner | Now |
|---|---|---|---|
| `participant.safety.two-conflicting` | 0.33 | over 6.3 | 1.05, instant fetchers |
| `participant.progress.abandoned-attempt` | 0.68 | over 7.5 | 2.06, instant fetchers |
| `participant.split.straddling` | 0.99 | not run | 2.80, instant fetchers |
| `participant.split.crashing` | 1.07 | over 16.6 | 2.98, instant fetchers |
| `participant.refines-shard.two-debits` | 0.25 | 2.71 | 2.78, real fetchers |
| `participant.refines-shard.resolution` | 0.20 | 0.87 | 0.85, real fetchers |
| `replication.safety.leader-restarts` | 1.85 | over 6.2 | 1.68 |
| `replication.refines-log.older-disk` | 13.7 | over 21 | 11.6 |

An owner that lists its replica at any time was too dear, so any client does that just before it opens. We guessed that the numbers in positions multiplied the participant's states. Having the
driver keep only the recovery point changed nothing in `two-debits`: it is the two exchanges of question and answer, which interleave with everything.

## What the checks found

Both bugs were in d98a959a, and cost time only. `store.prompt.*` found each within ten runs, and five hand-made schedules stalled on them.

- **A vote that had waited for a recovery point stayed held when the answer came**, until some other input or the next patrol. The handler did not start the work that it had made possible. In `BacklogTest`'s virtual cluster
  with real fetchers, the cure took the p99 of a cold start from 29 to 16 ms. With no verification it is 9.
- **A decision that named a child which the shard's map lacked held its keys until a patrol.** The leader now asks for the votes at once, which brings the route, and then asks the child.

**First contact was too dear under load,** until [B300](bug-300-a-backlog-does-not-drain.md). `BacklogTest` has 256 shards, whose busiest thread has a quarter to spare. It had no recovery point checks. With real fetchers, each leader asks about each other shard as it first meets it,
which goes on for the whole test and adds a third to the remote messages. After every thread has stood still for 300 ms, the backlog then does not drain within the test's 2.5 s. After a leader's death it drains, with a longest wait of 537 ms against a limit of 500. So the test has instant fetchers.
The cure to try is to ask about all shards once, as a leadership begins. Its test is to put `RecoveryPointFetcher` in `VirtualCluster`.

Two more showed when other changes moved the checks' samples. Both were in d98a959a too.

- **A read that began after a rollback was served half a transaction** (`store.rollback.after-a-commit`). Shard 0 was back on an old disk. Shard 1 voted on the read and restarted, so its objection no longer counted,
  and shard 0 went on and voted too. Counting that objection would let an abandoned history stop a live shard. Holding shard 0's vote until shard 1 answers would make a cut link stop reads, and a later leader would not hold it.
  So the coordinator runs such a read again. That costs one more round for its first reads across a shard that has gone on from disks alone.
- **`recover` kept a repeated split from ending** (`participant.recovery.after-splits`). Each of its rounds made a leader drop the answers that were on their way, and the split's end waited for one.
  A leader whose own state forces another round now lets them count.

The first also showed a mistake in the checker: it shortened one such trace into a run that `onlyWhile` rules out, which looked like a second bug. Shortening now keeps to the constraints.

## Disks that go back

`store.rollback.*` lets any disks go back, with everything real. Its promise is only that no read shows half of a transaction.

- An unstaged search passed, and showed little: it spent its crashes before anything was written. The checks now go in stages: disks are copied while both shards serve, a transaction votes or commits with no copy taken, and a group's members go back one at a time.
  All three at once was never reached in 63,804 runs.
- Disk marks stop most such runs early, so the stages pick disks that still have their last mark.
- The promise leaves out a read that is open while disks go back, and the search stops at a group that is back before its first election. Both are limits of the protocol, found by reading, and [the design page](../docs/log-dependencies.md) states them.

All six bugs in `bugs/rollback` were found with the first seed, in 22 to 59 s on four threads of a crowded machine, start included. Each has a stored trace. None has a schedule.

## A message that no check delivers

`NodeMessagesTest` takes every kind of message from the interfaces that a node binds. It runs each check's pieces briefly, and then for longer, until a real machine has taken each kind.

| Option | Judgement |
|---|---|
| Record what a healthy cluster sends | It depends on timing and on the workload, so a rare message would be missed |
| Read the report of a whole `check` | Minutes |
| **All kinds, but for a list of those that follow a loss** | Built. A new kind counts unless someone excuses it. About 100 s on two cores |

It showed five kinds that a healthy node sends and no real machine took: a client's departure, the advice to keep the lead at a table and at a log, the advice about a copy, and the answer to the splitter.
`coordinator.refines.departure`, `store.advice` and `placement.splitter` now deliver them, and found nothing. The test does not ask whether the check that delivers a message would notice a wrong answer.

**One switch is left.** With a fixed limit, `Admission.adapts()` skips the coordinator's statistics, which would keep its exhaustive searches from ending. The checks named `crowded` and `shedding` run a node's branch.

## The three questions were not merged

All three ask whether a log still holds a position, but they differ in who must answer, and in order.

| Question | Needs | Why |
|---|---|---|
| Are my dependencies held? | One member of each named shard, with no leader | After a power cut nobody leads |
| Does anyone depend on more? | All but a minority of every shard, and the latest leader of each that runs | An old disk does not know with whom it has had to do |
| Is that still your recovery point? | A leader with a quorum, asked after the last question of the second kind | The vote may be on its way |

The third runs between leaders on the commit path, and the others between node agents before any election, so it shares no message with them. The first two could share a round. But the first must be asked again *after* the second has ended,
as [B23](bug-23-copies-of-running-nodes.md) found twice, so there would still be two rounds, each with the larger audience. That was judged by reading, and not built.
