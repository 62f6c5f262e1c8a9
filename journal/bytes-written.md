# What a commit writes to the disk

**The aim was 3 KB a commit in all, and the log's own changes do not reach it.** They remove the zeros and a twentieth of the payload. The rest is the participant's rows.

## The problem

A commit seemed to write 11.8 KB: 7.4 in the log for a payload of 4.5, 2.3 of zeros for new segments, and 2 in flushes and merges. Bursts of slow syncs came every 35 s, probably from the host's write-back.
The runs below are [three nodes on four busy cores](warm-tables.md#the-problem), one run each.

## A third of the log's bytes were never written

I suspected the padding, and then the cleaner's copies of live rows. In a real segment, padding was 7 to 9% and footers 3%, and the writer passed the kernel little more than one copy of the payload.
But `write_bytes` in `/proc`, which `bench` reports, was up to 2.2 times what it passed. The kernel counts a whole large folio when a part of it is dirtied, and a recycled segment has such folios. Only the changed pages go to the device.

| 32 MiB in synced writes of 12 to 120 KiB | `write_bytes` | Queued for the device (`perf record -e block:block_bio_queue`) |
|---|---|---|
| Into a new file | 32 MiB | 32 MiB |
| Over that file again | 44 MiB | 32 MiB |

Real nodes agree: in 10 s their writers passed 188 MB, and queued 197. On this ext4 most syncs also wrote 4 KiB of inode.
So `write_bytes` rises as more segments are recycled, and the device's own counter is the one to trust.

## Each change

| Change | Its own gain |
|---|---|
| A busy log keeps up to 64 spare segments in place of 4, within twice its own size and a sixteenth of the free space | Zeros in the steady state: 205 and 193 bytes a commit, against 771 and 398. Four spares last far longer at this rate than at 40,000 a second, where it was 2,300, so the gain there is still to be measured. The log's peak size is unchanged, since a spare is used before a file is made |
| A small change in a command has 3 bytes of header in place of 8 | 5 bytes for each row in each replica's log, and on the wire: about 4% of the payload (calculated) |

Zeros are still written while the log grows, which is for about a minute after the load has risen.

With all of this release's changes (63457fda9), the device took 7.2 KB a commit in each of three runs of ten minutes at 40,000 a second on 100 million accounts. `bench` reported 8.3, 8.3 and 9.2.

## Not shipped

| Option | Why |
|---|---|
| Syncs up to 5 ms apart in place of 2 | In alternate windows of one run, the writer took 31 to 39 µs against 44 to 55, with half the syncs. But two of five wide windows had a stall, and none of four others. Kept as "log: space a busy log's syncs up to 5 ms apart" |
| Blocks on boundaries of 512 bytes | A torn write of a 4 KiB sector could then harm the block before |
| Compressed blocks | A segment shrinks to 28% under zlib. But one flipped bit would cost every replica in the block its log, where today it costs one, and each read of an entry would inflate a block. [Single writes](log-footprint.md) were compressed later |
| `O_DIRECT` | The copy into the page cache is only 6 of the writer's 40 µs, and a follower that catches up would be served from the device, on the event loop |
| A cleaner that waits for rows to die | It copies too little to matter |

## Log dependencies

Leaving them out had gained 11% in one window of 4 s. In two profiles of real nodes, all the code that names them took 15 of 700 µs and 18 of 925, which is 2%. That has the checks of recovery points, but not all of the codec's part in votes and decisions.
The largest piece, 5 to 7 µs, is cache misses in `PositionsByShard`, which no shorter encoding changes. Packing and unpacking take 2.

Each takes 13 to 15 bytes in the log, of which 8 are the random name of a recovery point. A command could leave that out where its leadership has already logged it for the same shard and term.
That would save about 150 bytes a commit (calculated) and no time, and a command could then no longer be read by itself, as the log's model and its monitors read it. It was not built.
