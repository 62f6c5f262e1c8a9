# Fuzzing the parsers

**Problem.** The decoders had been given randomly damaged copies of a few good inputs. That never gets far past a checksum, and nothing said how much of a parser it reached.

**How.** `./piecewise fuzz` runs Jazzer on fourteen targets. They are a module of their own, so that no node has the fuzzer on its class path, and each is in its parser's package,
so that nothing was made public for it. A target takes plain bytes, which lets the tests replay the corpus without Jazzer.

- **The target seals its input.** A fuzzer does not find a CRC, so frames, blocks, traces and records are also tried under a good checksum.
- **Not crashing is a weak demand.** Requests must read the same however the bytes are cut. A decoded value must survive a round trip. What a start of the log accepts, a read and
  the scrub must accept. A refused folder must be left alone, and a refused file must get one line that is meant for people.
- **Seeds are made, not kept.** Those for the codec come from its schema by reflection, so a new message is fuzzed without anyone's remembering to add it.

Each ran on one core of a busy machine, with inputs of up to 8 KiB and a heap of 512 MiB. These are the last runs, after the fixes:

| Target | Reads | Minutes | Inputs | Edges | Found |
|---|---|---|---|---|---|
| `requests` | RESP and inline requests | 4 | 2.5 million | 172 | |
| `commands` | Every command's arguments, and globs | 4 | 3.3 million | 540 | |
| `changes` | An operator's split, move, drain or join | 2 | 11.5 million | 281 | |
| `replies` | RESP, in the audit and the verbs | 4 | 15.8 million | 57 | |
| `frames` | A peer's hello and frames | 4 | 0.6 million | 422 | |
| `values` | Every message and stored row | 4 | 15.3 million | 826 | |
| `segments` | The shared log | 4 | 0.6 million | 353 | The scrub called a segment damaged that a start had accepted |
| `tables` | RocksDB's `CURRENT` and manifest | 4 | 1.1 million | 87 | |
| `owner` | A folder's identity | 4 | 0.4 million | 72 | |
| `config` | A cluster's description | 3 | 1.1 million | 163 | A null pointer for an object in place of an address. Two more, for `null` as the file or a node, were seeds written on suspicion |
| `traces` | The checker's traces | 4 | 1.2 million | 87 | A word where a number belongs escaped as the wrong exception |
| `recordings` | Heads, records and starting rows | 3 | 0.2 million | 480 | A key longer than its row, likewise |
| `histories` | The audit's saved rounds | 4 | 1.2 million | 89 | A reply with no mark, likewise |

Only the segment could have harmed a cluster. The parsers of the wire held from the first run.

**A wrong fix.** I took the address's null pointer to be in its `parse`, and guarded that. The kept input failed again at once: given an object, Jackson goes round `parse` to the constructor.

**What it does not reach.** Most targets had nearly all their edges within 20 s (`commands` went on from 461 to 540), so longer runs will find little without larger inputs. The limits at 1 MiB and
beyond are left to ordinary tests. RocksDB's own parsing is native and not instrumented: it gets flipped bits from `FlippedBytesTest`. Rows are decoded, but not then handed to the machines.
The checker's remembered verdicts, the catalogue's patches and the audit's `run.json` have no target.
