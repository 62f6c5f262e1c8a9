# What status may call healthy

Operators restart a node when `status` says that all is well, so a wrong `healthy` causes an outage. An independent review froze one node's file system. For a minute `status`
called every node `up` and every shard `healthy`, and nothing was logged. We repeated that: after a second node was restarted on that word, 3 transfers committed in 16 s, against 300 a second before.
The same review restarted a cluster without one of its nodes, and neither `status` nor the log said why six shards stayed unavailable.

**Why we had missed it.** `status` is outside the checked machines, and to the checker a disk that hangs is a sync that is late, which breaks no promise. The audit's disks failed, filled
and lost data, but never hung. [damage.md](damage.md) listed the gap, and we had not seen that the restart procedure depends on it.

## A disk that hangs

| Option | Why, or why not |
|---|---|
| Stop the node, as for a disk that fails | Closing waits for the same disk. And one stall of shared storage would restart every node at once |
| Time the log's own syncs | An idle node has none |
| **A synced write of one byte each second, and then a sync of the log** | It works on an idle node. After 3 s without an answer the node logs it, and reports it to `status` |

Such a node is shown as `down`, which the documents already said, with `disk_hung`. Its replicas do not count. With the review's script, `status` now said
`down` and 12 of 16 shards `degraded` at each look during the minute, with small entries and with 16 KB ones, and the warning was logged 3 s after the write began.

The watchdog only reports. A leader whose disk hangs went on committing through its two followers, with a median wait of 12 ms in place of 9. With 16 KB entries its shards still stall once, for 2.5 s,
before they elect others. The directory replaces the node only once the topology changes, since that is when a host next writes ([stalled-repairs.md](stalled-repairs.md)).

## Progress

A replica used to count if it had the leader's term and had caught up once. A follower that is cut off keeps its term, because of pre-vote, so it must now also know a leader.
It must also keep up. Nodes answer up to 2 s apart, so comparing their present positions would call every busy follower late. Each node therefore remembers its positions of about four
seconds ago, and a follower is held to its leader's. On three overloaded nodes, with a p99 of 600 ms, 592 of 592 looks at a shard said `healthy`. Only unit tests show
a follower that is judged late or cut off.

## Reasons

`Diagnosis` is a function of each member's condition and nothing else. It names the safe cure first, and offers `recover` only where waiting cannot help. It sees what nodes say of themselves,
so it cannot tell a dead node from one that the operator's machine cannot reach.

## A node at its limit of connections

With 11,000 idle connections at one node of three, `status` called it `down` and four shards `unavailable`, while they served. Now up to 64 connections beyond the limit get 100 ms to send one
`PIECEWISE` command, and the same run showed all `up` and `healthy`. Any other command gets Redis's error as before. A flood of new, silent connections can still take those 64 places.
