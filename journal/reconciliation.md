# Reconciling the shards after a forced recovery

A forced recovery gives every shard a leader, but some tables have then gone back in time, perhaps to empty. An independent review found two things that
stayed wrong afterwards. We reproduced both on real participants in virtual time.

- **Keys stayed locked.** The table that went back held an undecided vote. The other shard had garbage collected its own, and answered with silence. Ten hours
  later `GET` and `SET` were still refused, and the healthy shard held 600 votes that it could not forget.
- **A slot had two owners, or none.** A parent that went back to before a split served `old` to a client with the founding map, while its child held `new`.
  A child that went back owned nothing, and its parent had deleted the rows.

## Why the checker and the audit missed them

The table's model never loses a committed write, and every check of the participant ran on that model. Forced recovery was checked only within one Raft
group. The audit keeps to the promises' assumptions, so it never forces a group. And on three nodes all shards go back together, which hides the first defect.

`participant.recovery.*` now lets each table go back once, to any earlier state or to empty, and in one check the topology too. With each fix taken out
again, the search found the parent that serves its child's slots after 11 runs, the child that never serves after 17, and the locked keys after 35.
The traces are in `store/participant/traces/`. These checks are sampled, and a shard that goes back has one replica in them.

## Who owns a slot

| Option | Why not, or why |
|---|---|
| The operator's command rewrites each shard's ownership record | The parent would serve stale rows between its restart and that step |
| A parent deletes the slots as soon as the topology shows the split | A child is founded on its parent's nodes, so they often go back together. The parent's rows are then the only copy |
| **A parent stops serving the slots at once, and keeps the rows until the command repeats the split** | Chosen. The ordinary split copies them if the child has none, and only counts and deletes them otherwise |

A shard serves its slots up to the first split that its map shows among them. A map is never early, so in a healthy cluster this affects only a deposed leader.
A child for which nobody has the rows keeps what it had of the copy, without the undecided attempts, which need not fit those rows.

## Deciding an orphaned attempt

A shard now answers that it has forgotten an attempt. The asker only takes note, because a deposed leader can hear that in a healthy cluster. The command acts
only on the word of a leader that has confirmed its leadership.

The votes are gone, and decisions are not stored. What lasts longer is the outcome of a `TXN`'s id, so that row now names the attempt that wrote it, and the
command scans the ids of the attempt's slots for it. Without that proof the attempt is aborted. Committing would more often be right, since most attempts commit,
but it would sometimes make a write that never happened: a credit whose debit was declined, or both an attempt and its retry. A wrong abort only loses a write.

In one run we copied three of six nodes' folders under 3,000 transfers a second, and restored them 30 s after the load ended. `status` showed 458 orphaned votes.
`recover` took 3 s: it committed 232 attempts by their ids, aborted 5 by a declined vote, and aborted 133 as guesses. If the shard that went back holds
the id itself, there can be no proof.

## What the checker found in the first version

- A split that the topology had lost was repeated with the parent's undecided attempts, whose rows had been deleted. The child broke an assertion when it
  committed one. Such a copy now leaves them out.
- A search never finished when the topology and the parent had both lost a split. By our reading a third shard still had the route to the child, which no longer
  existed. Every shard now reports the splits in its map, and the search passes.
- A parent that went back used a copy's number again, while parcels and receipts of the earlier copy were still in flight. A label now names the leader too.

The first and the last of these took about 7,000 and 12,000 runs to find again, which is more than the checks make by default. Their traces are kept.

We could not make a search reach a deposed leader that hears "forgotten", in 9,000 runs from states with two leaders. A test delivers that answer by hand.

## What remains

- A shard that lost its vote altogether refuses the attempt when asked, as for any attempt that it has not seen. The asker then aborts by itself, so this step does not list it; `recover` lists such transactions before it forces the shard.
- A message from before the loss may let a shard forget more after the command has ended. `status` then shows the orphans, and the command is run again.
