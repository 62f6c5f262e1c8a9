# Proved starts

## The problem

No replica trusted its disk after a start. So if one node of a shard died and a second restarted before the first was demoted, which takes 12 s, the shard stopped until the dead node returned or an operator ran `recover --accept-data-loss`.
Any rolling restart could meet that. So could a power cut that one machine did not survive. Four known issues were this one wait: for two dead newcomers of a move (B197), for the other side of a split (B411), and for a leader whose disk hangs (P87), beside the plain case.

The witnesses' marks cannot end it. They pass a snapshot from the last 2 s, and one such disk beside a lagging replica would be a quorum that has lost a write.

## What proves a disk

A start is a plain Raft restart if the disk has every sync of the process before, and no other process has served as the node since. The second half is `ran ≤ sealed` at a quorum of witnesses. For the first half:

| Option | Verdict |
|---|---|
| Only an orderly stop, by its seal | Free, but a crash of the JVM or `kill -9` gets nothing |
| A message to the witnesses with each sync | Also proves a reboot, and puts them on the commit path |
| The log's synced *position* in the run file, as first designed | A log that has gone back and been written to again, by a start that got no epoch, reaches that position too |
| **The *stamp* of the last synced block in the run file** | **Chosen.** A stamp is a segment's random salt and a position, and a segment is written by one process. One store to mapped memory for each sync |

The file is mapped because a `write` that failed would leave an earlier stamp, which an old disk has too. A start that finds the stamp among the log's last two blocks stores a seal, so the rest is the same as after an orderly stop.

## What a replica keeps

A proof is about one restart, and a clearance may be many restarts old. So the identity names the first start of the present unbroken chain of proofs (`TrustSince`), and a replica stores that name with its clearance.

| Option | Verdict |
|---|---|
| A verdict *proved*, and each replica erases its clearance at any other | A kill between the identity's sync and the replica's leaves an old clearance under a proved start. And `resume` would find nothing to restore |
| **A name for the chain** | **Chosen.** It is in the same write as the epoch |

**A kept clearance must not be fenced.** If a start is registered as a suspect and then takes its old clearance up, the registration fences it. That is worse than a suspect: it counts in no quorum, not even that of all voters, and each further restart keeps it so.

| Option | Verdict |
|---|---|
| The candidate or leader takes such a replica for a suspect | Changes every place that judges an incarnation, and the replica must send a suspect's floor for ever |
| A new message tells it that it is fenced | A second mechanism to correct the first |
| **A suspect durably erases its clearance before it votes, stands or answers a leader** | **Chosen.** No peer's message changes. An unproved start costs one more sync before its first answer |

The price: `resume` cannot help a rebooted replica that has already answered a leader, if the third member dies before it is cleared. That is a few round trips, unless the leader's own disk hangs.

**`resume` restores clearances only in groups that have a silent voter.** Trusted replicas skip the comparison of [log dependencies](../docs/log-dependencies.md). A group that has all its voters can elect from disks, so it keeps that net under an operator's word too.

**A log that falls short of the stamp is only not proved.** The first design called it old, which would narrow the first limit for machines that have not rebooted. Not built: a machine whose disk goes back has nearly always rebooted.

## What the checks found

The model of the proofs and the checks were written with the code, and run before any cluster was.

- The clearance's key was `clearance`. The log deletes its commands by the range `c\x00…` to `c\x7f…`, so each overwrite of entries erased it, and the replica was not kept at its next start. A step rule saw that after 2,548 runs.
- The planted bug `proof-ignores-later-epochs` was missed at first. The check let only a claimed process confirm anything, and a claim leaves a mark, which makes the original old anyway. But a stand-in that is not claimed still votes. Now any process with a lease confirms, and `identity.stand-ins` finds it at depth 6.

| Planted bug | Found by | After |
|---|---|---|
| `proof-ignores-the-last-sync`, `unproved-start-is-forgotten` | `identity.proved-starts` | At most 40 states |
| `proof-ignores-later-epochs` | `identity.stand-ins` | 5,688 states |
| `any-clearance-is-kept` | `replication.safety.proved-starts` | 48 runs |
| `suspect-answers-before-its-erasure` | The same | 42 runs |
| `suspect-votes-and-keeps-its-clearance` | The same | 1,502 runs |

No check ties the `TrustSince` of `IdentityModel` to the real machine, since its value is random. `IdentityPromises` holds the real one to the same sentence.

## The tests of other scenes

Most scenes on real processes kill a node in order to have a suspect. A proved start would make them pass without reaching their state. So the harnesses' `kill` spoils the stamp, as a reboot would, and `killProcess` does not.
The audit and `testing/promises` use a plain `kill -9`, and so run proved starts under load.

## Why B410 stays

Node 2 is demoted, so the voters are 0 and 1. Then 1 dies and 2 returns. Node 0 has every commit, yet it does not go on with 2.

Suppose that it did, and that the two confirmed a write. Then 2 is cut off, 0 loses its disk, and 1 returns on its own. What 0 and 1 now see is just what they see if 2 had stayed away and 0 had lost its disk.
In that run they must serve: that is one damaged disk, and the purpose of demotion. In this one they would lose the write. So a group either restarts without its demoted member after the loss of a disk, or promotes it without the other voter, and cannot do both.

Proved starts weaken the case for demotion, which now helps only after a reboot or a lost disk. `--demote-after 0` ends B410, and then a power cut beside a dead node needs `resume`.
