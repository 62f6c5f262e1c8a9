# Two live processes with one node id

## The problem

A machine is paused or cut off, its node is started on another machine, and later the first one wakes. An independent review
suspected that both processes would then be trusted, and that each could form a majority with a different member. It was right.
A replica lost its trust only by restarting, and the first process never restarts.

- **In the checker.** The first check with two such processes broke "every replica applies the same commands" after 226 runs, in
  3 s. The leader committed a command with the second process alone. The first process, which lacked it, was then elected by the
  third member. The trace that we keep, `replaced-process-stays-trusted`, is a shorter one in which both processes win one term.
- **On real processes.** We paused node 0 and started a copy of its folder at another address. With node 2 paused, `SET k new` was
  acknowledged. Then node 1 and the copy fell silent, and nodes 0 and 2 were resumed. Both answered `GET k` with `old`. When node 1
  came back, a node stopped with "a term has one leader", and the write stayed lost. That was one run of two; in the other, on an empty
  folder, the two reads that we made got `-TRYAGAIN`. `DuplicateIdTest` keeps asking, and with the bug put back it read `old` on both kinds of folder.

## Why the checker and the audit had missed it

The checker runs one machine at each address, and a new incarnation begins only when a crash has ended the last. It could delay a dead
incarnation's messages for ever, but could not let that incarnation take another step. [suspects.md](suspects.md) argued from that
picture that no fencing was needed, since "what the dead one said was true when it said it". The audit kills a node before it replaces the
folder, and the locks on a folder and a port kept it from doing otherwise by accident. No document named the assumption.

`ReplicaProcess` now gives the checker a second process. It runs a real `Replica` on a fourth node, with its own disk and client, and
tells it that it is node 0. Messages for node 0 go to both, and the lossy network decides which gets them. At first a table
could be copied only from the first process, and a search of 68,000 runs found a follower that waited for ever to copy from a dead one. That
was a fault of the check, and a copy now comes from either.

## The options

| Option | Verdict |
|---|---|
| Assume that the operator stops the first machine | A machine that cannot be reached often cannot be stopped either |
| Refuse the older process in the network layer | `Peer.isImpersonatedOn` does so while the other answers. The danger is when it does not, and a restart forgets the refusal |
| Let trust expire, as a lease | Safety would rest on clocks, and a paused machine's clock may have stopped |
| Give a replacement a new node id | Safe, and `--join` allows it. But a node cannot tell a replacement from a restart, so nothing would enforce it |
| **Record in the log which incarnation counts** | Chosen. The entry that clears a suspect is written anyway, so it costs no message and no sync |

## The design

Every `Mark` carries a `Registration` for each node: an incarnation, and the index of the entry that registered it, its *epoch*. So
registrations survive truncation and snapshots as the members do. A replica that is cleared learns its epoch, and states it in every vote and
acknowledgement. Candidates and leaders judge that against the last mark of their own log:

| The replica's epoch | It is | It counts towards |
|---|---|---|
| None | A suspect | The quorum of all members |
| The registered one | Trusted | Every quorum |
| An earlier one | Fenced | No quorum |

This is a change of members in two steps. Appending the registration removes the old process, and its commit adds the new one. It commits
without trusting either, so every majority that includes the old process also includes a member that holds the registration. That member
does not vote for a log that lacks it, and does not acknowledge a leader from before it. This covers commits, confirmed reads, and an old
process that is itself the candidate or leader.

Three details matter.

- **A late answer must not fence a live replica.** Incarnations are random and have no order. So a leader registers a new one only on an answer that
  names an index at or beyond the present registration, which no process that died earlier can have sent. Without a second process, a live
  replica is therefore never fenced. A replica that needs a snapshot may now be registered after the copy instead of before it, which
  adds one commit to its repair. Elections exchange the same messages as before.
- **A fenced process can be registered again**, or a second process that was started by mistake and stopped would leave the first useless. The
  leader does that only while the other members are a reachable quorum, since the entry also fences the process that counted until then.
  If both keep answering they take the place from each other, at most once in a round trip, and the other two members commit.
- **`status` compares a replica's registration with its leader's.** A process that has just woken believes that it is trusted until the entry
  reaches it. Our first version believed it too. In one run of `DuplicateIdTest` the shards were `healthy`, the test killed another node on that
  word, and commits stopped. We did not capture that run's state; this gap is the cause that we found by reading.

We took each part out in turn, and ran the checks. The runs are those of the check that needed fewest, on four threads.

| Taken out | Violated after |
|---|---|
| All fencing | 759 runs |
| Fencing of votes | 1,454 |
| Fencing of acknowledgements | 1,570 |
| The epoch, so that a registered incarnation is trusted if it was ever cleared | 1,005 |
| Registrations in the summary of a truncated log | 1,308 |
| A fenced process's exclusion from the quorum of all members | 3,278, and only where another member's disk is damaged too |
| The test for late answers | 2,654, in `replication.progress.deep` |

Fencing also hides a planted bug from its old schedule: in `reply-of-an-earlier-term`, the stale acknowledgement came from an earlier
incarnation. The schedule now uses five members and no restart.

In our first version the leader kept a clearance after it had been delivered, and `replication.safety.leader-dies`
grew from 1.2 to 9.6 million states. It is back at 1.2 million.

A restarted follower of 16 idle shards counted again 2.67 s after `start` before the change, and 2.75 s after it (medians of seven on a busy
machine, with ranges of 2.26-2.97 and 2.35-3.25 s). The two builds also differ in other ways. We did not time failovers.

## The node's other machines

These are argued from the code. Only the log is checked with two processes; `DuplicateIdTest` runs whole nodes under load.

- **Tables and participants** learn that they lead, and that a write or read holds, only from their log. To the rest of the cluster the second
  process's are those of one more replica, which may be a deposed leader. A copy may take chunks from both processes, since each chunk states its
  own position and the source keeps no session.
- **Coordinators** store nothing. An attempt's name includes a random 64-bit incarnation, and each vote or result names its attempt. One
  that reaches the wrong process is dropped like an answer to an earlier life, and the shards finish the transaction.
- **Votes** name the candidate's incarnation, so the two cannot share one.
- **Hosts** erase a replica only on news that was proven fresh for their own incarnation. But one process can report `ready` for a move while
  the other still has to erase a replica from an earlier stay, and that replica may then be erased after it has joined. That is one lost disk, on the
  doubled node, and the replica returns as a suspect. The two also report different addresses in turn, which costs time only.

## What remains

- An earlier process that **restarts**, or that was never cleared, is a suspect on an old disk, and nothing can tell it from a restored
  folder. It counts as the shard's one damaged disk for as long as it runs beside the other.
- If two members of a shard are replaced at once, their two earlier processes are a majority that has seen neither registration.
- A shard with one replica has nobody to do the fencing.
- A fenced process whose replacement is gone waits for both other members to be trusted. If one of them has restarted too, the shard stays
  unavailable until the fenced process is restarted. We chose that over letting it count, which loses data in the sixth row above.

## Two nodes that never spoke again

`DuplicateIdTest` failed in 3 of about 45 runs: after node 1 was killed, nodes 0 and 2 elected nobody, though both were trusted. The fault was in the network layer, below the checked machines, so it has no trace.

A node sends only on its newest connection to a peer. Node 2 had two to node 0, and the newer one closed. It then dialled the address in the topology, which was the dead replacement's.
Node 0 still had its pings answered on the older connection, and so never dialled. We found this in a failed cluster that was left running: its one socket carried almost nothing in one direction.

A node without a connection now goes back to the older one as soon as it hears the peer there. `LinkTest` fails without that, and the test then passed 80 runs of 80, with its observation shortened to 4 s.
