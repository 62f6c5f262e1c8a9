# Disk marks, and a record outside the disks

## The problem

B16, B19, B23, B26 and B135 were each closed with "nothing tells that from a power cut". A review then showed two plainer cases on real processes: two disks of a shard go back in place while the third node had missed a write (K2),
and all three go back (K3). Both ended `healthy`, with old data. The argument was right, but assumed that all memory is on the nodes' own disks. B73 was the price of the same assumption: a restart had to hear from nearly every node.
[docs/old-disks.md](../docs/old-disks.md) has the rule that replaces it. This page has the choices within it.

## Who records a start after a power cut

| Option | Verdict |
|---|---|
| Only the directory's leader writes the witness. Its replicas count on the comparison alone, and shards wait for it | One writer, but one dead node of the directory would keep every shard down after a power cut. Shards heal by themselves today |
| Nobody, until the directory is back | A copy of a stopped cluster would stay good while shards take writes |
| **Each node adds its own start to the witness** | Chosen. The leader logs those that it finds with each record, and a new leader answers no node until it has tried that once |

The third lets a copy of the folders write to the live cluster's witness, which would make the live disks old. So a disk that is copied, erased or old records nothing there. It counts without a recorded start until the directory is back.
That is a gap only for replicas that a leader has cleared since, while the directory stays down, and for those beside an erased mark. It was closed as [B398](bug-398-unrecorded-disks-go-back.md).

## What a mark is

A counter alone fails when a start was written but never recorded, and an older disk then takes the same number. A name and a count alone cannot order a late report against a new one. So a mark has a serial, a name and a count,
and the disk keeps its last 16 starts, because the witness may be many starts behind the directory. The serial is at least the clock. That decides nothing about data: it only keeps a start that the directory has judged above
starts in a witness that it could not read, which would otherwise replace it in the log and cost the node a needless refill.

## A topology that is logged and not yet witnessed

The first plan was to log a change and withhold it until the witness had it. A new leader then cannot tell what was told, nor rebuild the earlier topology, so with the witness out of reach it could confirm no restart.
Now the change is logged in a row of its own, and a second write commits it. That costs one more commit of the directory for each change, and nothing without a witness.

A node may read such a change in the witness before it is committed, and report that it is ready for it. So the committed topology is enough to list replicas by, since no order rests on anything later, but not to erase by.
While a change is open, the directory answers with the mark and does not call its topology fresh.

## The order of records

The position of a write in the directory's log was the obvious name for a record. A forced restart or a lost directory changes that number freely. A count of writes is no better: a directory whose log has lost its end would count past
the witness and replace a later topology. So the position is a row that rises only on an answer from the witness, and passes another's record only if that has no later topology. It costs a second small write each second.

## An old disk keeps its topology

A disk that is behind does not adopt the witness's topology, and lists nothing until it has it from a peer. After a restore of all nodes, `recover` then finds the topology that fits the data.

## What the checks found

- **A real bug, at the first run.** An erased disk stopped excusing missing marks once the directory had answered. The witness could still hold a start that the directory had not logged, and the node then took itself for old.
  The excuse now lasts until the new start is logged.
- **A monitor that had gone blind.** A node that was not yet logged reported itself unsure, so the promise about a sure node was never tested then. The schedule of `freshness-for-any-start` showed it. The heartbeat now says the two apart.
- **A wrong monitor.** It demanded that a disk have a mark which reached the witness only after the node had restarted and compared. That is the first limit.

An independent review then found four more by reading:

- **That excuse was too wide.** An erased disk refills while the directory is down, and a snapshot from then passed every later record. A bound by the clock would have cost replicas after a wrong clock. Now a mark names its disk, and only other disks' marks are excused. A unit test covers that. With the mistake planted again, 61,301 runs of `placement.old-disks.erased-too` did not find it.
- **`up` claimed a blank witness** for snapshots from before the upgrade, if the cluster had since left its first witness and erased it. The cluster's folder now remembers that it has had one.
- **A former witness is not told of its successor** after a second change or a `recover`. A write across generations is what a recovered copy must never make to the live witness, so the guide now says to erase it.
- **The latest disks do not always cure.** If the directory has logged a start on old disks, the latest ones lack that start, and need `recover` too. A node cannot know that the start confirmed nothing. `status` now says so.

A fault test then found that **a replaced process which outlives its replacement was never recorded again**. It caught up and was healthy, but its next start was judged old, so one more lost disk needed `recover`.
This had been foreseen and wrongly put aside, for fear that two live processes would take the record from each other. Now the leader shows it the other's mark once that has been silent for two ticks. It compares again, and takes the record back.

Eleven planted bugs have stored traces. These are the runs that `placement.old-disks` needed, with seed 1:

| Bug | Runs | Bug | Runs |
|---|---|---|---|
| `start-counts-before-it-is-recorded` | 1 | `topology-of-the-witness-is-ignored` | 649 |
| `topology-is-told-before-it-is-witnessed` | 2 | `rollback-is-not-stored` | 992 |
| `reply-to-an-earlier-start` | 33 | `count-of-a-mark-is-ignored` | 1,313 |
| `starts-in-the-witness-are-ignored` | 56 | `mark-is-reported-before-it-is-judged` | 4,648 |
| `mark-is-shown-before-its-sync` | 240 | | |

`erased-mark-is-behind` took 4 runs of `placement.old-disks.erased-too`, and `old-replica-is-not-lost` 43 of `store.old-majority`. The last of the table lay just beyond the check's 4,430 runs, so its budget was doubled.
The checker copies each machine's disk at a moment of its own, so it also makes nodes whose mark is current and whose log is old. The promises are therefore stated of the mark.

## What it costs

Three nodes with four shards, on four busy cores. Each build was run once, so only the size of the difference counts.

| | d98a959a | With marks |
|---|---|---|
| Written by an idle node | 8 to 9 KiB/s | 26 to 31 KiB/s |
| `up` after all were killed, three times | 7.7, 7.9, 7.8 s | 7.5, 7.3, 10.1 s |

Most of a restart is the start of the JVMs. A node waits 2 s for the directory, where it waited 3 s for its peers. The cost to commits under load was not measured: it is one more small write each second in a log that is synced anyway.

While the directory has no quorum, no marks are recorded, though shards serve. Nodes could write their own to the witness then, at one file a second each. That was not built.

## What went

`TopologySync` with its three seconds and its rule for taking the founding topology, `AbsentNodeTracker`, and `Presence`. Old rows with that field still open. The refusal `WAS_ABSENT` stays as a constant, since a stored answer may hold it.
The planted bugs `two-nodes-may-stay-silent` and `sole-member-ignores-a-silent-node` miscounted the nodes that a restart must hear from. Nothing counts those now. `topology-of-the-witness-is-ignored` is the nearest mistake.

## The last block (K6)

A flipped bit in the last block of a log looks like a torn write. Each mark is a later block, so after a second the same flip is damage, and is treated as such. What remains is a write in the last second before a crash, and the node now logs
the block and whose writes it has dropped. On a lone node, the review's script still loses a write that comes just before the kill, with that line in the log. With two seconds in between, the node refuses to start on the damage. A recorded mark in a dropped block makes the node's disk old. That costs a refill, where only the mark may have been lost, and was left so: the machine cannot see what else the block held.
