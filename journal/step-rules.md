# Objecting at the wrong step

## The problem

An independent study planted 40 bugs without reading the checks, and the gate found 31. Above replication few rules had an invariant, so a search had to reach a wrong step and then also the rare
run in which it does harm. Checks used a few fixed settings, the checker always granted memory, and every progress check healed all faults first.

## Where the rules live

| Option | Why, or why not |
|---|---|
| More invariants over machines' fields | They see no message, and three components were about to be rewritten inside |
| More monitors | A monitor is part of each state, so one that remembers enough multiplies an exhaustive search. It sees neither disks nor the sender of a remote message, and a check may have only 30 |
| **`StepRules`, one instance for each start of a machine** | Chosen. They see what crosses that machine's boundary, go with the piece into every check, and blame it by construction. They are no part of a state, so exhaustive searches do not apply them |

Replication, the table, the participant, the coordinator and placement have rules. They were written from the contracts and the code's comments, and without reading the planted patches.
The connection has none: its model already judges each of its steps. The participant's rules rebuild the rows that a leader has read and written, and state of those what locks and escrow are for.

A rule ends a run before the promise that a stored trace or a schedule names. So those are replayed without rules, unless they end in one.

## What they found

One seed each, with [aiming](aiming.md), on a machine with a load of 35 to 100 on 32 cores. The two gains were not measured apart. Seconds of CPU to the violation, against the medians of [the campaign](campaign.md), which had fewer checks:

| Bug | Then | Now | Found by a rule |
|---|---|---|---|
| `copy-takes-its-last-position` | 77 | 18 | yes |
| `chunk-out-of-turn` | 131 | 24 | yes |
| `clearance-for-an-earlier-start` | 56 | 31 | |
| `commit-an-old-term-by-counting` | 78 | 15 | yes |
| `copies-share-a-name` | 43 | 28 | |
| `longer-log-wins-the-vote` | 262 | 27 | yes |
| `earlier-copy-is-kept` | 76 | 34 | |
| `vote-of-an-earlier-term` | 23 | 16 | yes |
| `late-first-parcel-resets-the-child` | 29 | 35 | |
| `freshness-for-any-start` | 49 | 40 | yes |

The ten held-out bugs took 11 to 48 s of CPU, with a median of 17, and rules found six. No find costs less than 11, which is the start of the JVM.
`reply-of-an-earlier-term` was still missed in a minute. The rule that a late answer has no effect was written after that miss, so its find in 25 s of CPU proves nothing about unseen bugs.

## What they cost

Rules take 3 to 5% of the samples of a deep search. Two other changes pay for that: `StateAbstraction` reads fields through a generated class (reflection was 6 to 15% of the samples), and a model's steps are listed
once for each step and not twice (14% in the coordinator's checks). Four checks as declared, side by side, took 215 s of CPU without rules and without those two, and 195 s with all three.

## False alarms

All were mistakes in the rules, and the last two had been merged.

- A sole member stands for election in the very step that ends its forced restart.
- A child may drop votes that it has copied, so it knows them only once it has read them again.
- A change of members may be answered while a member is demoted.
- An id may be marked uncertain after a restart, with no order in that life.

Nine harmless patches raised none, in 18 s of their components' checks each.

## Drawn settings

A run's first step may draw a number, from which every setting follows. A trace without that step has the declared settings, so no stored trace changed. `mixOf` takes each number of a record from one of several samples, so it
survives new fields. As declared, a check makes its old runs with the old seeds, and then an eighth more. One alarm came of it: the store's model assumes that a scan's page holds all the keys of a shard, so `pageKeys` stays at 9 or more.

## Branches

`check --time 60s --threads 8 --branches …`, without the conditions of `Require` and the defaults of switches. The floor is 95%, and **it is missed**.

| Replication | Table | Participant | Coordinator | Connection | Placement | All |
|---|---|---|---|---|---|---|
| 1,404 of 1,572 | 131 of 146 | 2,368 of 2,654 | 867 of 941 | 261 of 272 | 1,216 of 1,505 | 88% |

What is left is mostly of four kinds: a second history, after disks and witness have both gone back; the orders of `recover` and `resume` at a node's agent; limits that are constants, such as `MOST_ORIGINS` and `MAX_READ_BYTES`;
and accessors for `status`. The first two need scenarios whose promises are not yet stated.

## Faults that last

`finishesDespite` is the calm walk of a progress check with some steps taken away. It has four checks: of replication, the coordinator, placement and the real stack. Four mistakes were put back, each in a gate of 45 s:

| Mistake | Result |
|---|---|
| No relay round a cut link (B64) | Missed, since only the third node's requests had to end. `store.outages` now also demands that no key stays locked, and alone finds it in 45 s of CPU |
| A leader without a quorum stays | Found in 6 s, by an older check |
| A node with a hung disk reports (B69) | Missed. It may no longer be a bug, since a tick's report now waits for the sync of a mark |
| The lead is handed back to a hung disk | Missed. `finishes` needs its predicate only once, and a group that is led between hand-overs has that |

So the target, 40 of the 58 past bugs, was not measured. A promise that must hold for a stretch of the walk would be the next step.

The cut link was first checked on the table's model, and failed on correct code: that model need not tell a follower who leads, so the follower cannot pass an answer on. The check moved to the real stack.

Four minutes of CPU on `store.tidy-resharding` alone found a directory that elects nobody, after one node restarted and another lost its disk. The suite makes a fiftieth of those runs.

## A real bug that a rule found

`participant.recovery.during-a-split` broke "a vote is told only once it is committed" after 2,829 runs. A child's leader read its table while that held a first copy, with a seal.
The parent then lost writes and began a second copy, which had no seal. The leader read its table again, found no such row, and kept the old seal in memory. So it refused an attempt by a seal that a later leader would not have had.
It now forgets the watermarks, the generation and the count of keys before it reads them again. It still keeps the progress of partial collection and the last loss, which no check has objected to.
