# B515: a repair or a client filled the disks, and full nodes answered nothing

**How it showed.** An independent test had four nodes whose disks were 78% full, and killed one. The repair filled the other three. They stopped for their disks ten times in 50 s, and 170 of 307 reads failed, with no client writing.
In a second scene a client filled three disks. No write was refused beforehand, and afterwards nothing could be deleted, since each node failed a merge as soon as it started.

**Cause.** Placement counted replicas and never bytes. Only the feed looked at free space.

## Placement

Each node measures its spare bytes and its tables, and its agent puts that into every heartbeat. A separate report was tried on paper: a new leader of the directory would then have known a node to be up, and begun a repair, before it knew that node's disk.

The directory forecasts a disk from the topology, and not from a list of running moves. A move that has just ended is in no such list, and may not yet be in the node's report.
A replica counts as the median of its members' tables, and also raises the room that merges need, if it is among the node's two largest. A split counts as the whole parent, since a hash tag can put nearly all rows on one side.
Repairs, drains, spreading, balancing, moves that are aimed anew, and operators' moves and splits all ask the one forecast. A split that a recovery repeats does not, since the recovery could not end otherwise.

## Which writes are refused

| Rule | Judged |
|---|---|
| Refuse while any replica's disk is nearly full, as etcd does | One disk that a stray file fills would stop every payment of a cluster of three. Today it stops only its node, and that is promised |
| Refuse while the leader's is | The two followers can fill first, and the shard loses its majority |
| **Refuse while the members that answer and have room are no majority** | No write can cost a shard its majority, and one full disk stops nobody. But a lone small disk still fills, unless its replicas fit elsewhere |

| Where | Judged |
|---|---|
| In the leader's vote | It changes the shard's contract, the coordinator and the connection, for a decision that needs no agreement |
| At the client's socket, told by the directory | Two heartbeats are 2 s, or 130 MB at the rate measured below. And the directory may be out |
| **At the socket, told by the full node** | Nothing is tried, so no contract changes, and a healthy cluster pays one read of a field for each command. A node learns within a round trip |

What a full node says runs out after 2 s, so a dead one blocks nothing. A `TXN` is refused with `-INDOUBT`, since an earlier copy may have committed.

## Deletions must free space

A deleted key becomes a small row, and universal compaction goes by bytes. So nothing would ever have merged the large old rows away. Close to the limit, a node now merges whole each table that has changed.

**What failed.** At first it merged one table for each flush, and only until it was just within the limit. Under a steady load the nodes then went in and out of being full for a minute, with most of the deleted rows still on disk. Now a sweep takes every table that has changed by 1%, and begins half a reserve before the limit.

**A wrong test.** Its first form took the last free space with a file of its own, after the first refusal. That included what the nodes had kept for rows that were not yet flushed, and one stopped. Nothing can be kept from another program, short of allocating it. The test now fills the disks through clients alone, until they have been refused for 10 s.

## Measured

Three disks of 600 MiB in memory, 8 shards, and 12 clients that store values of 256 KiB at about 60 MB a second, one run. Writes were refused after 220 MiB of values, with 136 MiB free, and never less than 105. No node stopped. Writes were taken again 2 s after the keys had been deleted.
The log held 244 MiB of that disk, so a disk this small holds little data.

The first scene, run once more: no node stopped, and 450 of 450 reads were answered. The first forecast [doubled the p99](cost-of-0.3-safety.md) of a healthy cluster. It also took a new child for empty until a report listed it, which `placement.disk-space` found.

**Not done.** A ballast file. A split by bytes.

**Checks.** `placement.disk-space` and `placement.full-disks` find the planted bugs `arriving-replicas-take-no-space` and `a-silent-member-has-room` within 3,000 steps each. `DiskSpaceTest` drives the directory, and `FullDisksTest` runs real processes on small file systems, under audited load.
