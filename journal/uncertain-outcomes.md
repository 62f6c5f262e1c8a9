# A transaction that `recover` lists is uncertain

**Problem (K8).** After `recover`, `TXN.STATUS` said `COMMITTED` of a transfer whose other half was gone. If the id's own shard was the one that went back, a resend applied the surviving half a second time.
The manual only warned of both. `UncertainOutcomeTest` showed the second on real processes before the cure.

**The rule.** Each listed id gets the outcome `UNCERTAIN`, in place of any other and whatever the fingerprint. A dated one is forgotten as usual, and then expires.

## A wrong guess: that `recover` knows the id

Only the id's own shard stored it. So in just the case that pays twice, the list said "no known id".

| Option | Verdict |
|---|---|
| Refuse every new id in the lost slots | For ever, since an undated resend may come at any time. Rejected |
| Keep a hash of the id with each vote | Fewer bytes, but the mark then needs a second kind of row, and a second lookup by every `TXN`. Rejected |
| **Keep the id with each vote** | Chosen. The list now names the id too. Each other part of a transfer sends and logs about 30 more bytes. That cost was not measured |

Votes that d98a959a cast have no id, so such a transaction can still be listed without one.

## Before the shard serves

A client that is resending reaches a forced shard within milliseconds, so marking the ids afterwards is too late.

| Option | Verdict |
|---|---|
| The forced shard refuses all ids until `recover` releases it | An interrupted run would stop its `TXN`s, and the next run may no longer find the list. Rejected |
| The forced restart carries the rows into its snapshot | It would survive any crash. But the log would write rows of the participant, past its count and its locks. Not built |
| **Every surviving replica is given the ids first, and stores them** | Chosen. Whichever comes to lead refuses them until it has committed their marks, with or without `recover`. At its end, `recover` waits until a leader's table shows each |

## The mark comes first

The first cure left three holes. In each, something that destroys the evidence could happen before the mark was durable.

| The hole | The cure | The test that fails without it |
|---|---|---|
| A guess aborted the orphan, and `recover` marked an id on another shard 50 ms later. Killed in between, it left an id that a resend applied again, and the next run found no orphan | The reconciler sends `MarkGuess` to the id's shard, and guesses only after its committed answer. The holder's own marking, and the command's, are deleted | `aGuessMarksAnIdOnAnotherShardThoughTheOperatorStopsAtOnce`; also an invariant of `participant.recovery.orphans` |
| Replicas kept the listed ids in memory. If `recover` died after forcing a shard, and its nodes restarted before its first commit, the ids were on the printed list only | A participant syncs them to a disk of its own (`ListedIds`). No shard is forced until each id is marked, or stored by every surviving replica of its shard | `aListedIdOutlivesARestartOfTheReplicaThatWasTold` |
| Ids beyond the 200,000 of a list were not marked, and still said `COMMITTED` | They go to their shards 10,000 at a time as they are found. Followers are spared those that a leader marks at once | `theIdsThatTheListHasNoRoomForAreStillPassedOn` |

**A wrong guess: that the orphan names its id.** The new invariant failed on its first run. A holder whose vote had no id was aborted while another shard, which had yet to learn that it held an orphan, still had the claim.
So the search for an outcome now also returns the id of a part that is held, and seals the attempt against a late one.

## What no cure seemed to reach

Both were [cured later](bug-242-lost-list.md), for the transactions that a cluster runs at version 2.

- **No surviving byte has the id.** Its shard lost the record, and the others have forgotten their votes and that part of their logs, or cast them under d98a959a. A resend is then the same bytes as a new transaction
  with a new id, and meets the same state, so both run or neither does. To run neither is to refuse those slots' ids for ever. To keep every id on every shard that it touches would double the rows of each transfer, for an unsafe recovery only.
- **The id survives, but no byte ties it to the lost slots.** A transaction within one shard records no slots, and a split has since parted its id from its keys. It is then a confirmed write that was lost like any plain one.
  To mark it, `recover` would have to spend every such id of the sibling shards, nearly all of which are whole.

The `UNKNOWN` lines name the slots for both, and the manual says what such an id answers.

The mark errs towards doubt. A listed attempt may never have committed, and its id is spent all the same.
