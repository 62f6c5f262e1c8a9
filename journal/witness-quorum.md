# Three witness processes, and no other lease

## The problem

Release 0.2.0 kept its record of disks in one shared folder. A folder is one thing that can fail, so a node was allowed to serve without it if it reached all its peers. Nearly every open loss came from that fallback or from the folder:

| Bugs | Came from |
|---|---|
| B237, B503, the long part of B243, part of B238 | The fallback. Originals that had lost the share served beside their clones, and a snapshot from the start of an outage passed |
| B506, B508 | A write that landed on the bare mount point gave one node a witness of its own |
| B473 | A folder cannot refuse a write, so a woken original made its clone look old |

Each fix detected one more case, and left a remainder. Four mechanisms (marks, leases and fences, generations, the memory of foundings) answered one question, on threads and locks that no check ran.
The folder also cost the square of the nodes: each listed it four times a second, which at 1,000 nodes is about 460 MB of names a second (computed).

[docs/witnesses.md](../docs/witnesses.md) has the protocol that replaces it. This page has the choices.

## What holds the record

| Option | Verdict |
|---|---|
| A better folder, or compare-and-set on it | Ends B473, B506 and B508. The fallback stays, and with it the rest |
| One process | The same code, and used for local clusters. Its outage stops all |
| A conditional PUT to an object store | Sound, but its outage stops all, no check can run it, and 1,000 nodes make 2.6 billion PUTs a month |
| The directory | Its disks go back with the nodes', and after a power cut one dead voter would keep every shard down |
| A Raft group of witnesses | Needs elections, and an answer to old disks of its own. Every value here only rises, so a quorum's maximum is enough |
| **Three passive processes** | **Chosen.** The loss of one stops nothing, so the fallback can go. The price: two out for 10 s stop the cluster |

## Choices within it

**Who orders changes of the set.** The first design logged each in the directory, and so could replace no witness while that was down. It is not needed. A replacement stores the next set on both other witnesses, any two replacements share one, and that one keeps the first.
Asking in order of name rules out a deadlock. A tie-break that lets the greater of two rival sets win looked simpler, and is unsafe: if they replace different members, the loser's newcomer and one old member go on as a quorum.

**Eras.** In the first design a `Renew` needed no `Acquire` at its witness, and a reset loaded an empty row for a silent node. That gives two leases. A new process gets a low epoch from the empty row; the silent one wakes, and renews its higher one. The same row also called the id free at once, while the former witnesses' lease still ran.
Raising the epochs of unknown rows only moves the first fault to a second reset. So a set has an era, an epoch counts only in its own, and nothing of an earlier era counts as ended. Every reset then costs 12 s, also a planned one. The planted bugs `epoch-outlives-a-reset` and `reset-frees-ended-epochs` are the two faults.

**Drills.** The first design had a node compare its description with the topology on its disk. An empty node in a drill has no topology, so it took the id of a live node that was down. And a topology keeps the founding addresses, so a cluster that had moved one node at a time would one day be a drill.
Now the witnesses note where each node last ran, and they compare.

**When a mark is sent.** A node could renew as soon as the next count is synced. That would halve the window in which a snapshot passes, from 2 s to 1 s, but needs a second timer so that no renewal waits for the disk. Not built.

**Where the lost replicas are stored.** In 0.2.0 they were one write with the mark. Now the identity and the agent are two machines. The verdict stays *old* in the identity's record until the agent has synced the list and the disk is claimed, so a crash in between repeats the verdict.

**The wait of `recover`.** It first waited 12 s for the lost nodes to fall silent, and 12 s more after the generation was stored. Now a witness says, with its answer, whether any node that it has lately heard lacks the generation as pending. If a quorum says no, no such lease exists, and the second wait is skipped.
Asking only for nodes that are no survivors would be wrong: a given-up original can have a survivor's id.

The refusal before that step did go by ids, and an independent test showed the cost (B680). A cluster was recovered, and a copy from before that was started at new addresses. Its nodes showed as superseded and not as a drill, so `recover` on them was not refused, and stopped the original.
The check missed it because it took every recovery to be meant. Now a drill shows as one whatever its generation, and the refusal too goes by the pending generation.

**What is left out.** A start that *proves* its disk complete, by the log's position in the run file, could keep its replicas' clearances, and so count at once beside a dead node. That changes Raft, and [came later](proved-starts.md).

## The check

The checker has no clock, and a lease is nothing else. The options were a model of the protocol with counters for time, or the real machines on a clock that belongs to the check. A model would have been smaller, and tied to nothing. So a `Deployment` hosts the real ones.
Every order of every message is far too many states for that. It takes the natural order, and tries every sequence of a few happenings, of which one or two may fall between any two handlers. Arbitrary orders are left to the samples of `identity.refines-model`, which has no clock.

The machines were written just before the check, and not after it, so that the work on the node could begin. So clusters ran on them before the last three faults below were found.

It found three faults of progress:

1. An operator's `replace` died after it had stored the next set on one witness. A second run found a quorum under the former set, could not use the witness that had moved on, and failed. With the leaver dead there was no quorum at all until a node passed the set on. Every procedure now passes such a set on first.
2. Two processes that were both refused asked again at once, and outbid each other for ever. A refused process now waits for its next tick, which comes at a random time (`rivals-outbid-each-other`).
3. A process that had its promises, and heard of a later generation in the same answers, could not use them and made no further call. So it never learned that a second `recover` had made it a survivor. It now looks again (`promised-process-falls-silent`). That took 4,721 sampled runs of 25 happenings.

A fourth was in a reset: a node whose disk was known to be old made its row count as known, and could show that disk's mark until the verdict was synced. Such a node now vouches for nothing.

Its other violations were its own. It expected a node to serve whose pending generation had never taken effect. It took a mark on two witnesses of different sets for a quorum's, and overlooked that a reset's report is a mark too. It did not run a failed reset again. The rest came from a reset to which no node reported, after which the witnesses know no address and cannot tell a drill. The verb refuses such a reset.

After those fixes, 64,623 sampled runs with a new seed found nothing.

The refinement check needed a looser `IdentityModel` than the one that placement began with. That one found a disk old only once, where the real machine repeats it until the disk is claimed. And it stored a topology atomically, where one witness alone can show a record that no later read finds.

Seventeen more planted bugs are in [store/identity/traces](../store/identity/traces), each with the run that finds it. Thirteen were found at the first try. Four were not:

| Planted bug | Why it was missed | Now found by |
|---|---|---|
| `mark-is-sent-before-its-sync` | Syncs took no time, so no tick fell inside one | `identity.hung-disk`, which is new |
| `witness-answers-before-its-sync` | It takes crashes of two witnesses inside their syncs | A promise about each answer |
| `topology-is-used-from-one-witness` | It takes more happenings than `identity.topology` has | `identity.refines-model`, after 531 runs |
| `answer-to-an-earlier-start-counts` | It takes several late answers | `identity.refines-model`, after 35,256 runs, far more than the tests make |

Two others needed a promise at one witness alone, which a real rival leaves only after a long scene. So `STRAY_PROMISE` makes one at once.

## The limits, and why no design ends them

Each proof is of one kind: two runs in which every running process sees the same, though it must serve in one and must not in the other.

**1. Most of a shard's disks go back by under 2 s, or 12 s for nodes that are cut off from the witnesses.** In run A the power fails at time *t*. In run B the nodes go on for a moment, confirm a write, and are then put back to *t*. No message reaches a witness in that moment. After the restart all disks and witnesses are the same in both. A must serve, so B does.
Only a message to the witnesses between each sync and its reply tells them apart, and that puts them on the commit path. The bound: a count is synced at one tick and sent at the next, so a snapshot is old once the next count has arrived, at most 2 s later. If that does not arrive, the lease ends 10 s after the last renewal that did.

**2. Witnesses go back with the disks.** In run A the power fails at *t*, and one witness stays down. In run B the cluster goes on, and then the disks and two witnesses are put back to *t*, while the third is silent. All that answers is the same. One witness is enough if a second had been out since *t*, and the third is silent.
If the third answers within a second, its mark counts, and the disks are old. If the witnesses go back and the disks do not, the disks are unvouched.

**3. A machine is cloned or put back with its memory, or a pause is hidden from both its clocks.** The process then has a lease, and no input differs from that of the run in which nothing happened. So it acts, until its next renewal is answered or its clocks have run for 10 s.
One that was put back then finds a count that it never sent, and restarts as old. Two that run side by side send the same calls, and are found out only when one falls behind.

**4. An operator's word is false:** `--old-are-off`, `--lost-are-off` or `resume`; or a second cluster is founded on other witnesses. Nodes and witnesses that are cut off and running look the same as ones that are off. To refuse for ever would make their loss final, so the word is taken.
With the same witnesses no word is needed: they stop the nodes that `recover` gives up.

**5. A library resends a plain write to an unguarded key.** This is no matter of the witnesses. The copy has the bytes of a second write.

`IdentityBoundsTest` holds the first three to their bounds.
