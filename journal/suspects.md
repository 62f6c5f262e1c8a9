# Replicas that cannot trust their own disks

## The problem

A node that restarts on an old copy of its folder, or on an empty one, cannot tell: every checksum passes. It has forgotten
votes and acknowledgements, and plain Raft then loses committed entries. With the rule below switched off, the checker finds
that within two random runs.

## The rule

We assume one damaged disk in a group at a time. Every start is a *suspect*, with a fresh incarnation that each vote and
acknowledgement names. All of the rest is one definition, in `Membership`: **a quorum is a majority that is trusted, or
everyone.** Elections, commits, confirmations of a reign and the leader's test for being cut off all use it, for each list of
a joint membership. A leader that meets a new suspect appends an entry, and clears the suspect once that has committed and
the suspect holds it. A power cut of the whole cluster heals by itself, since everyone is a quorum.

## Choices on the way

- **An entry, or just a round of heartbeats, to clear a suspect?** A round writes nothing, and with three replicas we found no
  hole in it. With five there is one: the suspect voted for X before its crash, X's request to Y is still on its way, and Y
  answers the round and votes afterwards. An entry closes it, because Y then has a longer log than X. This was argued, not run.
- **The entry must be new.** Clearing on an entry that had committed already is found by the checker (see
  [replication-checks.md](replication-checks.md)). The voters of an election started before its first entry, so that one
  serves for them, and founding costs no extra write.
- **Incarnations have no order**, so a late answer can make the leader believe in a dead one again. We first meant to fence that.
  It needs no fence: what the dead one said was true when it said it. The price is one needless entry for each such flip. One
  random run that mixed many old and new answers had about 50 such entries; on a TCP connection they do not mix.
  That argument was wrong for an earlier incarnation that is still alive, and [there is now a fence](duplicate-ids.md).
- **No stored vote.** A replica votes only in the act of entering a term. Raft's `votedFor` would be wrong here anyway: a
  candidate on an older disk can stand in the same term twice, and would be given the same vote twice.
- **Trusted means repaired.** The table's disk can be older than the log's base while the log is whole. Such a replica calls
  itself trusted only once its client has fetched and caught up, so an operator can take the word as leave to touch the next
  node. It can even win an election first, and then fetches from a follower.
- **A snapshot replaces the log only after the client has saved it.** Adopting the leader's base at once would let the follower
  buffer entries during a long copy, but its old log may be one of the two copies of a committed entry.

## The price

Founding, and a restart of the whole cluster, need every replica. With one replica down, a restart of another makes the shard
wait. `Raft.AcceptRisk` is the way out when the third is gone for good; `OperatorTest` shows that it restores service on intact
disks, and that it loses commands on an empty one.

A surprise: the rule hides bugs from the checks. A replica that answers before it syncs is just one more damaged disk, so
nothing visible goes wrong until a second fault. That is why the checks look at the disks themselves.
