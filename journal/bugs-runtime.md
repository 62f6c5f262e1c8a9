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

Real power loss: torn blocks are made by hand, and nothing checks the syncs of folders or RocksDB's own. A failing `fdatasync` and a full disk: the one failure
that is tested is a segment that cannot be created. Damage to RocksDB's files is left to its checksums. The decoders get generated damage, not coverage-guided fuzzing.
