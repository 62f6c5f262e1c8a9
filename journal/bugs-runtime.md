# Bugs in the runtime

The checker assumes the runtime and cannot see it, so there are no traces here. Its tests ask the real disks, links and timers for what the checker assumes.

## Found

**Lost rows in RocksDB, from a tuning option.** With the write-back buffer I turned on `memtable_insert_hint_per_batch`. The next run of the kill test found one row of 118
missing from a recovered disk, while every single-threaded test passed. The kill was not the cause. A program that uses nothing but RocksDB 11.8.1, with three
threads each writing batches of one range deletion and one put, loses 116 puts of 3,000 with the option and none without. It seems that one hint is shared by the
two skip lists that a memtable keeps for ranges and for rows. The option is off, and it never reached the main branch. In a cluster it would have dropped rows from
copied snapshots, whose chunks are just such batches.

Two more were found by reading, and are in [runtime-threads.md](runtime-threads.md): a created machine could start before its creator's handler had ended, and nothing
held back an event loop that fed a stalled storage thread.

**A failed sync was trusted at the next start.** Recovery read the last block from the page cache and synced the file. But after a failed sync Linux marks the pages
clean, so the second sync succeeds and saves nothing. Recovery now writes that block again first. Found by reading; the test shows only that it is written.

**RocksDB's native library lay in the data folder**, mapped into the process. A flipped byte there is a flipped byte in running code. It is now unlinked once loaded.

**A folder with no `owner` file was claimed by whoever started on it**, stores and all. And RocksDB was left to take a lost `CURRENT` for a new database. Both were
found by asking what each file's loss would do, and both are now reported.

**The listener for RocksDB's background errors threw** in its Java wrapper on flush and manifest errors. It was new, and no test here fails a flush; the audit's failing
disks found it within half an hour. The flusher now polls the count of errors.

**The scrub could be stricter than a start**, for a segment cut off within its header's padding, and would have set a good log aside. The fuzzer found it in 12 s.

**One frame could have overflowed an inbox** and halted the node: room was checked for each frame, and 128 MiB holds millions of messages.

## Planted

Each was planted once, in a copy of the tree, and was caught on that run.

| Bug | Caught by |
|---|---|
| The log never forces its file | `SyncOrderTest`. A kill spares the page cache, so this one watches the calls with the flight recorder |
| Damage in the newest segment is cut like a torn tail | Flipped bits |
| An older segment may end early | Flipped bits, generated damage |
| A reused file keeps its salt | The kill, random reads and writes, the idle machine |
| The cleaner retires a segment before the moved rows are synced | The kill |
| The cleaner moves a row that was overwritten meanwhile | The kill, thousands of keys |
| A table's sync leaves its buffer behind | The kill |
| The buffer spills in the middle of a write | The kill, random reads and writes |
| A cancelled reminder that was already queued arrives | `ContextTest` |
| A frame's checksum is ignored | Damage in transit |
| Event loops never wait for storage | `NodeTest` |

## Not covered

These tests tear blocks by hand, and the one failure that they cause is a segment that cannot be created. Power loss, full disks and failing syncs are left to
`./piecewise audit`. For damaged files see [damage.md](damage.md), and for the decoders [fuzzing.md](fuzzing.md).
