# A log that goes round fewer bytes

**Problem.** With twelve nodes on one disk at 41,500 transfers a second, syncs were slow in bursts [every 35 s](stall-timeline.md#ten-minutes). A study with no product got the same bursts from twelve plain writers.
They followed the *footprint*, which is how many different bytes are written in 35 s: none at 3 to 5 GB, and in most runs at 9 to 14. The host's write-back is the likely cause. Our logs went round about 8 GB.

A node's log is twice its live rows and four segments, and a row lives until its table is saved. So there are three ways: smaller rows, sooner saves, and less slack.

## What is in the log

One segment of a real node, with 64 shards on three nodes at 2,500 transfers a second. A write has 570 bytes on average, and a transfer makes about seven on all nodes. Its footer adds 25, and each sync 2 KiB of padding.
Most of a write is the same in every write: type numbers, field tags, the leadership's stamp, the high bytes of clocks, and the beginnings of keys. Very little repeats *within* one.

| Payload that is left | LZ4 | Zstandard, level 1 | |
|---|---|---|---|
| Each write by itself | 73% | 71% | Too little |
| 50 writes together, as in a block | 37% | 28% | One flipped bit would cost half of a node's replicas their logs, and each read would expand a block |
| **Each write, with a dictionary of 2 KB** | **49%** | 40% | **Chosen.** It fits into the segment's header |
| The same with 8 KB; 32 KB | 45%; 41% | 35%; 32% | They need pages of their own, twice, with their own rules for damage |

The dictionary is a plain sample, with no training. Five pieces of 384 bytes gave 48.8% on average and 50.2% at worst, in twelve draws. Pieces of 256 to 1,920 bytes did as well, and those of 128 gave 57%.
The ledger's journal entries are text with padding, which helps. Random values do not shrink, and then only their framing does.

## The design

- **The log's writer compresses,** just before it writes a block, so workers and loops do no more than before. With the owner's name left plain, 54% is left, for 1.6 µs a write. Expanding takes 0.6 to 0.9.
- **Each write stands alone,** and its checksums are over the stored bytes. So the rules for torn tails, damage, salvage and the scrub did not change. A value that is read is still checked against the checksum of its plain bytes.
- **Each segment has its own dictionary,** in both copies of its header, from the last five blocks before it. It follows the traffic, and needs no lifetime of its own. A dictionary in the code would have been tuned to the benchmark.
- **The first segment after a start is plain,** as are changes of over 32 KiB, and the witness's log. A segment with no dictionary is byte for byte what it was, so earlier folders open as they are.
- **The cleaner counts plain bytes.** Otherwise it would let the log grow to twice its *plain* live rows, and nothing would be gained.
- **The latest spare is used first.** Taking the oldest made the log go round every file that it had ever needed at once.

**The library.** No Java binding of LZ4 has dictionaries, and the JDK's `Deflater` clears its tables for each call (not timed). `zstd-jni` would be a second native library to ship. RocksDB's library has LZ4 in it,
and all twelve of its builds for Linux export the five functions that we call. An upgrade that hid them would fail every test that starts a node.

**What it costs besides time.** The index takes 12 more bytes for each write, and a start about 70 ms to link the calls. A lost page holds up to twice as many writes, in a log of half as many pages.
The header's two copies now fill their page. One flipped bit or one lost sector there still costs nothing. But a flip in each half costs the node its log, as the loss of that page always did, where before it had to hit their first hundred bytes.

## Measured

Twelve nodes at 41,500 a second on a quiet Zen 3. Each row is one run, and they differ in more than the log: the last two also had new rules for hot accounts, backlogs and merges.

| | Accounts; time | Logs, GB | The device's bytes for a commit | Log's writer; flushes; tables, µs | A sync beside the load, ms: p99; longest |
|---|---|---|---|---|---|
| Before | 10 million; 105 s | 6.8, and 0.5 of spares | 6,835 | 35; 11; 8 | 5.2; 11 |
| Compression and the latest spare | 1 million; about 60 s, with stalls | 4.1 | | 57, with backlogs | |
| **As shipped:** those, saves after 256 MiB in place of 512, and flushes at most 2 s apart in place of 6 | 100 million; 450 s | **2.2**, and 0.6 of spares | 5,241: the log 3,489, merges 1,166, flushes 728 | 48; 14; 10 | 6.1; 23 |

The long run had no burst of slow syncs, where [earlier ones](time-on-one-machine.md#the-table) had a p99 of 13 to 18 ms and syncs of up to 236. Its requests had a p99 of 42 ms, and 41 of 45 windows kept the limit.
So the price is about 13 µs for compression and 5 for sooner saves, and whatever those add to merges, which was not told apart. Tables now write more different bytes than the log does: 3.7 GB in 35 s. The limit of 2,500 bytes is still far.

A node's log takes 14.7 MB/s of plain writes. The rule above, with the wait for a flush, gave 6.8, 4.2 and 2.2 GB for these rows, the last two before they were run. By it, 256 MiB alone gives 4.4, and with compression 2.7.
Each can be switched in the commit "log: properties that switch each way to a smaller footprint".

## What went wrong

The first build linked LZ4 in a nested class, at its first use. The warm-up of a large or busy node initializes every class before any store is open, so such a node could not start. Clusters of 16 and 64 shards did not show it.
The test runner's note that it had no AOT cache did. The calls now take their addresses as arguments, and `LogCompressionTest` initializes the class without the library.

## Not done

- Zeros are written only while the log has no spare, and onto the very pages that the log then uses. They add nothing to the footprint.
- An owner's name is stored three times for each write: once before it, and in two footers. Numbers would save about a tenth of what is left, for a second format of the footer.
- Less slack than four segments would save 0.25 GB (calculated). Every start begins a segment, so quiet nodes would move their rows more often.
