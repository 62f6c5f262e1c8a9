# One flipped bit in each of three shards took all data away

**How it showed.** Three nodes held four shards. Each node got one flipped bit, in the table file of a different shard, so every shard kept two good replicas. None of
1,600 acknowledged keys could be read afterwards. Two such bits in logs stopped every shard and the directory.

**Cause.** A node set a whole store aside, whatever in it was damaged.

**Fix.** Machines still see only a crash and then an empty disk, but only the machine whose data is damaged does. All salvage happens at a start. Damage that a read, a
compaction or the scrub finds leaves a report in the store and stops the node; if the report is lost, the damage is found again.

- *The table.* `TableSalvage` opens RocksDB without its own checks and without compactions, verifies every file, and drops each column family that has a bad one, or
  one that the report names. The family's files are first linked into `table.damaged-N`, with a copy of the manifest. A drop is one durable record.
- *The manifest* is shared. One flipped bit in a record is found by trying each against the record's checksum. `CURRENT` is written anew if there is only one manifest.
- *The log.* Each block now ends with a `Label`: the owner, length and checksum of each write, under a checksum of its own. A bad header or payload is read by the
  label, and a bad label leaves the block's own checksum. A label also names the owners of the block before, in case a whole page is lost. A segment has its header twice.
  `LogSalvage` copies the rows of every owner without a damaged write to a new log. It is written as `log.draft`, renamed to `log.salvaged` once it is durable, and then takes the
  place of the old one; `Remains.resume` follows a crash at any point. Emptying an owner in place would have left bad bytes that every later start and scrub must excuse.
- *The last block* may be torn or damaged, and nothing tells which. Its owners with intact writes now keep them, in the first block of the next segment. The others go back to before
  that block, which is an older disk. If the block had let the cleaner retire a segment it was synced, and they are emptied instead.

**Tests.** `DataFolderTest` damages both stores of a real node, stopped and running, and the manifest, and starts from each state that a crash during a salvage can leave. Before the fix
13 of its 14 cases failed; the other is the fallback to a whole store. `LogSalvageTest` flips a bit in every byte of every field of a segment, and loses a page.
`DamageTest.damageToDifferentShardsOnEveryNodeLosesNothing` does it to three processes. The three scripts that showed the bug pass. No test aims at a compaction that meets the damage first.

**Changed tests.** `DamageTest` flipped a bit in a block's checksum, which now harms nobody. It flips one in a write instead. Its first node also has its headers and manifest overwritten, so that it still
loses both stores whole. The test of two damaged logs flips the bit in the entry itself, and writes once more beforehand, so that the entry is not in the last block. `SharedLogTest` hands
`Edits.replay` a payload without a header, as its callers now do. `FirstRowsTest` expects the new format's number.

**Cost.** The log is in format 3 and the table in format 2. Each write takes about 20 more bytes and a second checksum, and each block about 50 more; the effect on speed was not measured. A
salvage of the log needs room for its live rows. A salvage of the table reads all of the node's files while the node is down.

**What remains.** These still cost the whole store: an older segment that is missing or cut short; the loss of a segment's first page, of an older segment's last block or of two blocks in a row; and more than
one bad bit in a record of the manifest. Only a RocksDB for each replica would end the last.

Damage at the very end of the newest segment cannot be told from a power cut. So a damaged last block, lost pages after which no block is left, or a newest segment that is cut short or missing
leave an older disk instead, as they always did. That is safe on one replica of a shard. A node's copy of the topology is a disk of the log too, and damage to every copy is [B76](bug-76-every-topology-is-damaged.md).

**Review.** An independent review ran 8,790 random histories of a log, with up to seven restarts each, torn sectors, one or two flipped bits and lost pages, and compared each owner's disk with what was written.
It flipped a bit at 200 places of a table file, the whole footer among them. And it damaged three processes nine times under load, in different shards of all three at once or anywhere on one, with eight kills in the middle of
a salvage; the audit of 25,140 transactions passed. No disk appeared that had never existed. It found three faults, and each fix has a test that failed without it.

- A damaged block passed for torn if the block after it was torn and lacked its first sector, so a synced write was dropped without a word. The later block's label now counts as evidence too
  (`LogSalvageTest.damageBeforeATornBlockThatLacksItsHeaderIsNotTakenForTorn`). If neither end of the later block is left, nothing can tell, and the histories above leave that case out.
- A page of ones at the end of the manifest passed for a torn record: see [B69](bug-69-bad-disk-is-never-replaced.md).
- Three nodes that had each lost their topology stayed unavailable: see B76.

The scripts of [B3](bug-03-table-ahead-of-its-log.md) flip a byte that is now the topology's. Copies that flip a bit in an entry of the shard's log pass.
