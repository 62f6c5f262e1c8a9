# Holds and keys that end by themselves

A key's time is part of its row. Its shard's leader ends it by an ordinary transaction, once most replicas' clocks have passed that time. [The manual](../docs/expiry.md).

**The problem.** A card payment puts money on hold for days. The capture of a hold that had lapsed committed, and its money never came back unless the user ran a sweeper with a queue and a failover of its own.
Six stock libraries for sessions, caches and locks failed at their first write, two of them only for lack of `SET … EX`.

## Who ends a key

| Option | Outcome |
|---|---|
| Each read treats an overdue key as absent | Rejected. A hold's end also writes its target, and a vote would depend on the moment at which it is judged again |
| Each replica deletes by its own clock | Rejected. Replicas would differ, and neither the feed nor a backup would see it |
| **The leader commits `DEL` and `ADD` as a part of its own** | Chosen. It takes locks as any part does, shares the target with other adds, and needed no new code in the feed or the backup's cut |

The first version tied a key's time to the logged bound of ids' deadlines, which made the model's "overdue" a fact that only rises. It was dropped unrun. After a majority's clocks had jumped a day, ending one key would have refused every dated id for that day, and ended each new key at once.
The model now may end a key at any step. Four checks with set clocks say when it must and must not.

## Which clock

On a shard, the leader's own clock only says when to ask. Two mistakes were found by reading, and the first has a planted bug:

- The first two of three answers may include the slow clock. A slow leader that took them as the answer showed an overdue key to the next request.
- That same majority lowered the time reached, so ends that were under way no longer looked due.

A time to live needs the time at the front door. A node whose clock is an hour behind would otherwise end every session an hour early.

| Option | Outcome |
|---|---|
| The shard turns it into a time at its vote | Rejected. The vote would depend on a clock, in the model, in `conform`, and in each place that judges a part again |
| A round trip to the shard first | Rejected. It doubles the cost of `SET … EX` |
| The health probes carry clocks | Rejected. A node without shards has none |
| **Each node reads two or three replicas' clocks every 2 s** | Chosen. It carries them forward by elapsed time, and uses its own clock while that lies between them |

The price is that a time counts from when its command is read, and not from its `EXEC`.

## Voiding

`RETURNAT hold 0 to` should give the money back at once. The plan was that the coordinator reads the hold, and sends `IFEQ`, `DEL` and `ADD`. That needs a guess of what the same `TXN`'s earlier ops leave, and a map from the rewritten ops to the client's.
To end it within the commit instead needs a lock for an add of unknown size, which escrow lacks. So the commit only sets the time, and the connection reads the hold before it answers. That read waits for the end. It costs a void one more round trip, and no new protocol.

## What the checker found

A parent dropped the index rows of its child's keys as they fell due. But it keeps those keys until the child has confirmed, and a split that `recover` repeats then hands over a hold that never ends.
It showed by accident, in the run of another planted bug: 340 runs of the check itself had passed. An index row now goes only if the key's own row no longer has that time.

A plain `INCRBY` on an unguarded hold could have credited a guarded balance. So plain commands that change a hold's number are refused.
A `TXN`'s add could still credit a target that its user might not write. I first only documented that, believing that escrow could not refuse it. It needed no change to the locks: a key becomes or ceases to be a hold only under a sole writer, so that decline stays true among adds.

| Planted bug | Found by | Runs |
|---|---|---|
| `overdue-key-waits-for-the-sweep` | `participant.holds.overdue` | 3 |
| `large-value-loses-its-expiry` | `backup.holds` | 10 |
| `key-ends-by-the-leaders-clock` | `participant.holds.one-fast-clock` | 20 |
| `slow-leader-hears-one-peer` | `participant.holds.one-slow-clock` | 38 |
| `new-leader-forgets-expiries` | `participant.holds.progress` | 87 |
| `hold-returns-what-was-captured` | `backup.holds`; `participant.holds.captures` | 210; 12,384 |
| `adopted-hold-is-not-indexed` | `participant.recovery.holds` | 397 |
| `parent-drops-its-childs-expiry` | `participant.holds.progress` | 653 |
| `end-is-read-before-it-is-durable` | `participant.refines-shard.hold-ends` | 2,051 |

Each is one search. The first checks missed the last one and the adoption, and got workloads with fewer requests.

## What an independent test found

Four ways to lose money, none of which needed a fault. Model and code share the evaluator, so no check could tell them apart, and no workload had two ops around a void or a target that expires.

| | Cause | Cure |
|---|---|---|
| B890 | Pipelined commands share a commit, and a hold ends only after it. So `EXPIRE h -1` and `SET h 1` lost the hold's money | An op on a hold that its own transaction has voided is false. The pipeline then runs its commands apart |
| B891 | The same within one `TXN` or `MULTI` | The same |
| B892 | A read ended a hold before its overdue target, which was then deleted with the money | A hold waits for a target whose time is no later: `participant.refines-shard.hold-target` |
| B893 | That cure compared the two times, and a voided hold's is 0 | The end also asks the clocks about its target: `participant.holds.void-to-an-overdue-key` |

## A million keys at once

Three nodes and their clients shared three cores of a busy machine, with 16 shards. A million keys, a tenth of them holds, had one time. Eight clients paid from the holds' targets meanwhile, and the books added up.

| Pause after a page of 64 keys | All had ended after | A payment's median: before, first 5 s, later | The slowest payment |
|---|---|---|---|
| 20 ms | 33 s | 5, 78, 13 to 30 ms | 315 ms |

That is one run. No payment failed, but the sweep filled the cores. So the pause is now eight times as long as the last page's read took, from 20 to 250 ms. That has not been measured, and neither has the feature's cost to other keys, beyond `StepCountsTest`.

## Outside tests

Of Redis 7.0.15's `unit/expire`, without the tests that need `DEBUG` or a replica, 56 passed. One needs `LPUSH`, and one needed `TIME`, which was then added. connect-redis stored, touched and lost a session as it should.
With one node's clock a day ahead, and then a day behind, 120 keys and holds that were written through all three nodes were there 1.3 s before their time and gone 50 ms after it. After a `recover` from one survivor, each of 60 holds had come back once.
`conform` explained a recording of 33,885 messages with holds, voids, short-lived keys and a split.
