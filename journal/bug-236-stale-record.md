# B236: disks went back by a minute, behind a stale record

**Found by** an independent test. The share, or the directory, was out for a minute, and the disks went back to its third second. Over 1,000 confirmed writes were gone, and all was `healthy`.

**Cause.** Marks reached the witness only through the directory, and a record of any age confirmed a disk.

**Fix.** Each node puts every mark in the witness itself. A disk that is three marks ahead of the record, the directory's or the witness's, [waits](../docs/old-disks.md#the-rule). It writes no mark meanwhile, so a second restart has the same doubt, and no row, nor any message between nodes, is new.
`RestartProgress` ends the wait once leaders have cleared all the node's replicas.

| Option | Why not |
|---|---|
| A node writes marks only while the directory is silent | Through the directory a mark takes two seconds, and an election more. The limit would be six marks, and the test's snapshot would pass |
| A limit of two marks | One slow write to a sound share would make a power cut need an operator. A node that is *refused* a mark skips three instead |
| Call the disk old | That demands `recover`, though most often nothing is lost |
| A stored flag for the doubt and the orderly stop | It needs the cluster's next version. And without the file `running`, a folder of 305d4910, whose last node may have outlived the directory, opens unattended |

**Cost.** A power cut while the share is out, or takes over 2 s for a write, needs `resume`. Each node makes, syncs and deletes one empty file a second on the share, and lists a folder with a file for each node four times a second. That grows with the square of the nodes. By arithmetic, not measurement: 3 nodes read about 50 entries a second, 48 read 9,000, and 768 make 768 synced files and 3,072 listings, which read 2.4 million entries, or some 350 MB.
Before, 768 nodes made one file and 768 listings of one entry. An ordinary share is unlikely to carry that. Leases would then fall back on pings between all pairs, and a power cut would need `resume`. A folder for each node would make it linear.

An independent test of this fix showed [B341](bug-341-directory-vouches-alone.md), [B342](bug-342-unplugged-node.md) and [B343](bug-343-second-orderly-stop.md).

**What is left** is [B243](bug-243-the-last-record.md). The rule narrows when a snapshot is dangerous, and does not bound what it loses.

**Tests.** `StaleRecordTest`, the cases marked B236 in `RestartCheckTest`, and the checks `placement.old-disks.stale-record` and `store.stale-record.most-disks`. The last has real logs, and finds `doubted-disk-counts`.
