# A random id for each founding, and the settings that belong to it

**Problem.** An independent review founded a cluster twice from one file, and restored one node from a backup of the first. Both histories had term 1, so Raft
took the foreign entries for its own. When we repeated it, 202 of 1,000 acknowledged keys vanished, 200 foreign keys appeared, and `status` said `healthy`.
The review also restarted one node with `--retention 2`. That node forgot an id early, and a resent `TXN` added 30 twice.

| Option | Verdict |
|---|---|
| An id in the cluster's file | The same file founds the same id again |
| The first `--found` prints an id, which the others are given | It ends up in a script, and the founders can no longer be prepared independently |
| The first founder draws the id, and the others take it | If that one machine still has its old folder, the new cluster continues the old one |
| Every founder computes the id from all the nonces | Copies of prepared folders would found the same id twice, and founders that saw different nonces would disagree |
| A random id in Raft's first entry | Each group would have its own, and coordinators, hosts and tables would not be covered |
| **Every founder has a nonce, and the first draws the id once it has seen them all** | Chosen |

`--found` writes a nonce into the folder, as its last step. At the first start, nodes ask each other for their state on the peer port, before any machine runs. The
first founder stores a new id with the list of nonces, and only then shows it. Another founder takes the id from any node whose list has its own nonce.
Storing the id is one atomic rename, so a crash leaves a folder either prepared or bound. The id is part of the identity that folders and handshakes were already checked against.

An empty folder has no nonce. It takes a founding only if that has more nodes than all other foundings and all silent nodes together. A plain majority
would have been simpler, but the one survivor of three could then never pass its id on. The cost is that an empty node waits while one of the other two is silent;
`--join` names the cluster instead. `up` prepares all folders in one process, so it draws the id itself and writes it into `cluster.json`.

**What is left.** Foreign folders on most of the nodes are simply the earlier cluster. Foreign folders for all the replicas of one shard can serve it
to their own clients until they hear from half of the nodes. Closing that would have every restart wait for a majority of all nodes. Only `owner` carries the id, so a `log/` or
`table/` that is copied alone into another founding's folder is not noticed.

**A wrong guess.** At first a node stopped only if *most* nodes contradicted it. With three foreign folders among six, both halves would have gone on serving.

## Which settings belong to the cluster

| Setting | Verdict |
|---|---|
| Retention time | **Fixed at the founding**, and part of the identity. One node promises it, and another does the forgetting |
| Name, founding shards, founders, loaded keys | Were part of the identity already |
| `allow_flush` | For each node. It is a permission, and a flush that is allowed breaks no promise |
| `suspect_after`, `repair_after`, `balance`, `balance_after`, `split_at_keys` | For each node. They only decide when an election, move or split begins, and the checker fires timers at any time |
| `save_every`, `threads`, the two delays | For each node. They change only speed |
| `recording` | For each node. A difference spoils the recording, and not the data |

A node that omits the retention time gets the cluster's. One that gives another is refused: on its own folder, on an empty one, and before it is admitted by `--join`.

## Why the checker and the audit missed both

Every check starts from one set of founding disks, and an older disk is an earlier state of the same run. So no check had two histories. `ForeignLogTest` now starts three
replicas with equal terms and one foreign command, and the checker reports "every replica applies the same commands" at once. The same search passes with one history.
**The fix lies below the checked machines**, so that test shows the assumption and will always find the violation, and there is no trace with a patch.
`BootstrapRulesTest` instead runs the real rules on all 625 mixes of five kinds of folder on four nodes, in every order and with every set of silent peers. It treats
one round of questions as atomic. `BootstrapTest` covers real processes. We also killed all three founders eight times, within 0.3 s of the
first one beginning to store the id. It had stored it in five runs and not in three, and each time the next start gave one serving cluster.

The checker has no durations, so it cannot tell a retention of two seconds from one of an hour. The audit used `up`, which draws a random name and gives
all nodes one file.

**After.** In the review's first script the restored node exits with a sentence, `status` has it `down`, and all 1,000 keys and no foreign ones are read. In the
second, the node is refused and the resent `TXN` adds 30 once.
