# Handing slots over

**Problem.** A shard of 15 million keys has to give half its slots to a new one at peak load, with a pause of tens of milliseconds,
while either side may die and some attempts are in doubt. Unless a figure is given, an option below was weighed and not built.

## One write decides

The parent copies while it serves. Then a single write gives the slots up, and stores what the child still lacks: the *bequest*.

| Option | Why not |
|---|---|
| Freeze, then work out the remainder | The list of changed rows is in the leader's memory. If it dies frozen, its successor must copy everything again with the slots unavailable: over a minute |
| Log which rows have changed | One more row for each write throughout the copy, to save a restart that costs no pause |
| A freeze that can be undone if the child refuses | We planned this. But a child that can log "never" can as well log "mine", and one without a majority can log neither. So there is no way back, and no state for it |
| Split in place, inside each replica's table | No copy at all. But log and table would have to know of slots and children, and a replica that lags has to apply the split to a child that has gone on: CockroachDB 16749 |

The price is that a new parent leader starts the copy again. Copies are numbered in the parent's log, so a deposed leader's parcel cannot
wipe its successor's. The parent deletes the rows only once the child has logged the bequest, though it could do so at once.

## The child knows nothing

It logs parcels without looking into them, and after the last it **recovers as any new leader does**. So there is no second path for
taking over locks, votes, watermarks or generations. For that, the child gets *all* the parent's votes and undecided attempts, and not only
those of its slots. An attempt is then held whole on both sides, and each commits only its own keys. Our first plan cut each part in two at
the split, with a new stored form and new locks; the one rule "commit what you own" replaced all of it. The cost is up to 90 s of
needless votes in the copy, and that an attempt in doubt holds up scans on both sides.

Votes are still keyed by attempt alone. That is safe because shards never join, and every range in a map was once a whole shard's: two
slots that a map puts apart are apart for ever.

A prepare with keys on both sides and no vote is *refused* by the owner of its slot. So a coordinator just sends the same attempt to the
new owner. Before, it withdrew every open attempt on any new map; with 256 shards that change hourly, all would
have been retried four times a minute.

## The copy

The table answers a scan with exactly the writes that it has acknowledged. So pages, and acknowledged changes to rows already read, add up
to the table with no snapshot. One parcel is on its way at a time, which paces the copy by the child's commits.

**A wrong guess.** At first each page waited behind all the changes since the last one, and changes to unread rows were sent too
(`a540a09`). Under 1,000 writes of 1 MiB a second, in virtual time, 16 MiB of changes went with each 1 MiB of rows, and a split of 200 such
keys had not finished after 9 s. With changes held to half of a parcel it takes 3.1 s (`7a8b77d`). Writes are turned away only while the
changes are over 16 MiB behind, or have outrun the last 16 parcels. If the child is silent then, the copy is given up instead.

**Another.** The hand-over waited until the outbox held little, but the outbox also weighs answers. A steady stream of 1 MiB reads, which
nothing turns away, put it off until they stopped. Now only changes that the child needs are counted. Both faults give right answers, so
the checker cannot see them; `SplitTest` does.

| Run | The split took | Longest wait |
|---|---|---|
| Virtual time (3 ms commits), 200,000 keys, 10,000 writes/s | 1.1 s | 11.8 ms; a request takes up to about 4.7 otherwise |
| Virtual time, 40,000 transfers/s, the hottest account changes hands | | 37 ms from the order on; 46 ms before it, as the load began |
| 3 processes on a busy machine (load 50), 15 million keys, 2,500 new keys/s | 77 s | 51 ms in the last four seconds, with the hand-over; 74 ms early in the copy, on both sides at once. No errors in 25,000 `INCR`s |
| 4 processes on a busy machine, 1,500 transfers/s, three splits and two moves | 5 to 6 s each, with the verb's start | 491 ms. No `TRYAGAIN` or `INDOUBT`; 31 commits across a split; the audit passed |

`DBSIZE` needs each side's count at once. A counter for each slot would nearly double the rows of a bulk load, so the copy counts the keys
that it reads, and follows those that come and go behind it.

## Maps

We began with one epoch for each range. But a parent may be repaired during its split, and that news would carry a higher epoch over the
child's slots, for good. So slots and nodes have epochs of their own. A shard forwards only along its own gifts, never from a merged map.
A founding shard has no row for its slots until it first splits: rows written at the founding would be missing from a replica that
replays the log onto an empty disk.

## The model is of a lineage

A parcel is raw rows, which no abstract model could send. So one `ShardModel` stands for a founding shard and all its descendants, with one
set of keys and votes, and a split changes only who must be asked. Whatever the real hand-over loses or doubles is then a failure to refine.
Coordinators are checked against that same model while it splits.

## Moves

A leader began the joint change once the *new* members kept up. With a dead member among those kept, the log could stop for good, and the
progress check excused it as a lost quorum. `replication.safety.shrinking-onto-the-dead` found it in 24 runs
([trace](../store/replication/traces/change-without-a-quorum.trace)). Now a quorum of the wanted members must first acknowledge a mark from
after the request. The first of them is handed the lead at the next heartbeat, not after ten. On six processes on a busy machine, three moves
(the leader alone, all three replicas, two of them) held a client's `INCR`s up for 86 ms at most, with no error.

## Left open

- **Forgetting is still all to all**, and one shard without a majority keeps everyone's votes on disk: about 135 MB an hour for each replica
  at the target load (calculated). It counts slots now, so an unknown child is not overlooked. Asking only real fellows gains nothing on the
  ledger, where in 30 s each shard meets nearly all the others. Keeping only the votes that involve the dead shard would work, but after a
  split an attempt is held by shards that none of its slots name.
- A child that loses its majority just after the bequest takes the slots down with it, as any shard would.
- The checks give parent and child nodes of their own, while a cluster puts them together. A move in those checks changes no real log.
- Refinement with ids that expire *and* a split did not finish 60 runs in 150 s on two threads, and was dropped. `generations` refines
  the ageing alone, and `long-lived` has both under monitors.
- A `Weight`'s counts are outside the model.
