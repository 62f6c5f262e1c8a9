# The directory and its hosts

Placement has to create and destroy replicas on live nodes, when any party may crash, any message may come late, and any one disk
may come back old. Creating is harmless. Almost all of the thought went into *erasing*. Times here are from a busy machine.

## A state, not commands

The plan was for the directory to send hosts numbered orders: create this, erase that. A host with an old disk then needs every order
that it has forgotten, and one with an empty disk needs the directory to be up. So the directory publishes a **chart**, and a host makes
its node match it. Any node can pass a chart on, which is how an erased node gets its replicas back with the directory down. A task is
a field of its group's entry, and the entry's epoch numbers its orders, so a new leader reads the chart and carries on.

| Bytes sent, 256 shards | 3 nodes | 48 | 768 |
|---|---|---|---|
| The whole chart | 7,774 | 9,566 | 40,614 |
| The entries above the host's epoch, for one step of a move | 62 | 68 | 70 |
| An idle second: a report and its answer | 62 | 62 | 62 |

Whole charts would cost the leader 31 MB for each step at 768 nodes, against 54 kB. Entries are never deleted, so the difference needs no
history. An idle host talks only to the leader, which is the one node whose idle cost grows: two small messages a second for each
node. Hosts ask each other only while it is silent. We measured sizes with the real codec; we did not run 768 nodes for this entry.

## When may a host erase?

"When a newer chart omits the replica" is wrong. A node has shard 7 at epoch 5, loses it at 6 and gets it back at 7. Its disk goes back
to 5, its replica catches up and counts again, and *then* a late copy of chart 6 arrives. Epochs rose all the way, and a needed replica
is gone, at a time when another disk is allowed to fail. Three rules close this, and each has a planted bug that shows it is needed:

1. A host erases nothing until the directory has confirmed its reign and told *this start* of the host its epoch.
2. The directory orders a shard onto a node only once that host has reported, durably, that it is ready for the order's epoch.
3. A host that is still erasing a replica is not ready for it.

## An erased replica is a damaged disk

Replication survives one damaged disk in a group, and a move erases up to three. Say that A is cut off while the shard leaves A, B and C.
Later it moves back to B and C, which get empty replicas. To A, the three look like the old group after a power cut, and "all three" is
a quorum. We saw this on paper. A retired log therefore keeps two rows for ever: its term, and where it ended, below which it gives no
vote. Without either, `replication.returning-replicas` or `refilling-replicas` finds two leaders in one term.

Options not taken: a fresh name for each stay (names are shard ids everywhere), and never returning to a node until all old members have
confirmed their erasure (a dead node would forbid it for good). **What remains:** if such a node also loses its disk, the two rows go with
it, and that counts as the old group's one damaged disk for as long as A stays away.

## Stopping machines

The machine API lets a machine stop only itself. Adding `stop(other)` looked simpler, but it cannot be atomic across threads, and under the
checker a message from the old life could wait on a local link for the new one. So retirement is a protocol: `Closing` goes up from the log
to the table to its client, and `Closed` comes back down, each being the last message on its link. It cost the participant four lines.
There is no "retiring" state on disk: after a crash, a half-erased replica is just a suspect, and is retired again.

RocksDB gives space back only when writes drive compactions, and a drained node gets none. `Reclaimer` compacts once half of the files are
dead. Its first version counted only rows in files. On a real drain the rows were still in memory, and the folder *grew* from 5 to 39 MiB.
Now a drain takes a table from 53 to 5 MiB. The shared log of an idle node does not shrink: it stayed at 128 MiB.

## Rolling back

A move cannot be dropped, because the shard may have made it and the answer been lost. It is *aimed anew*, at the old members that still
live, and every node that it ever aimed at keeps its replica until the shard answers. A split can be dropped by the directory alone only
while its child is being founded. After that only the parent can say. Refusals are logged like any outcome, or a late copy of a refused
request could succeed after the operator had been told that nothing changed.

## Not fighting the operator

A balancer that undoes a `move` makes the verb useless, and one that merely waits still undoes it later. So `move` pins. The price is that
a cluster moved by hand for long enough cannot be balanced, hence `--unpin`. Leaders are balanced along chains of shards, since the node
that leads most may share no shard with the one that leads least. On 120 random layouts of up to 48 nodes both spreads end within one.

## Under load

Five nodes, 10 shards, a million accounts, 1,000 transfers a second, `--repair-after 10`, with the machine's load near 40:

| In turn | Took, with the start of the command's JVM |
|---|---|
| `drain` a node of 6 replicas and the directory's leader | 3.3 s |
| `split` a shard of 100,000 keys | 4.8 s |
| `add` a node; until all differ by one | 6.8 s; 6 s more |
| `kill -9` a node; until every shard has three replicas again | 21 s |
| `start` it; until all differ by one | 6.1 s; 10 s more |

The audit passed. Of 137,432 requests none went unanswered, and the longest waited 454 ms.

## Limits

- A shard undergoes one change at a time, so a long split delays the repair of its parent.
- The balancer counts replicas. It knows nothing of their sizes, their load, or racks.
- A node's id is never given up. A node that is gone for good stays in `status`, drained and down.
- Running `split` without `--at` a second time is a second request. Only the retries within one run are the same.
- A node that loses its log but not its table does not know of rows that it held for shards which have since left, and keeps them.
