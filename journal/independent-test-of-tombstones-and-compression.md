# An independent test of covered tombstones and the compressed log

It read the changes for [B2056](bug-2056-a-range-rewrites-its-shard.md), [even merges](even-merges.md) and [the log's footprint](log-footprint.md), and ran them as real processes on three crowded cores, with folders in memory.
Each client owned its keys, resent each `TXN` until it was answered, and compared what it read with its own record. **It found no lost row and no wrong answer.**

## What held

| Trial | Size |
|---|---|
| Three outboxes were filled, emptied in three orders, and refilled key by key under polls. Meanwhile one node or all were killed, a folder was erased, and there were a move, a split and backups | 4.1 million writes, and 1,039 whole scans. Each replica was read at the end |
| A leader with emptied ranges was killed, and the ranges were refilled. It caught up from the log or by a copy, was sometimes killed again, and then led | 18 rounds. Four are known to have ended with a copy |
| Values of 0 to 900 KB, of which two in three compress, under kills, a pause, and flipped bits in blocks and headers of the log | 45,000 writes. A bit in the middle of the log emptied one replica's log, and one in a header none |
| All three nodes were killed at once, half of the times just after a new segment. Each got a flipped bit in its last block's checksum or footer | 16 rounds, 48 compressed blocks |
| The same on a cluster of one node | It refused to start 6 times of 6, as the manual says, and had every row once the bit was put back |
| A fifth of a quiet shard was deleted and polled, and another shard filled the disk | The sweep freed it, in 3 runs of 3 |

## Read, and not shown

- A sweep takes a family that has changed by under 1% only if no other has changed more. A deleted range counts as one row once a restart has forgotten it. So up to a quarter of a quiet shard, such as an ended feed, may stay on a nearly full disk while another shard keeps changing.
- The cleaner looks two stored rows beyond the last that a scan showed. If those are deleted but not yet spilled, it misses a gap behind them, and polls stay slow until the next spill.

## Not tried

Power cuts that drop unsynced pages, damage to table files while gaps are covered, a restore of the backups, and a start on a full disk without RocksDB's library on `java.library.path`.
