# Thin rows: one row for a vote, and nothing short-lived in RocksDB

**Problem.** A transfer changes two balances and adds an entry and an id. At c8f9d869 it made 47 changes to rows on its nine replicas. Each of its three parts wrote a vote under its attempt's name, a `Prepared` row, and that row's deletion. Two of them also wrote a row of history.
Five of the seven new keys that a replica's RocksDB got were votes and history. Votes die after 20 s, but mostly after a flush. History was half of the rows that every merge copies. Spills, flushes and merges took 68 of a commit's 537 µs.

**What was built.** [The commit protocol](../docs/commit.md#what-a-shard-stores-of-an-attempt) has the rows. A small yes lies in its `Prepared`. The commit sets one bit in a bitmap of the numbered rows. For every 64 commits, one write makes a pack of their votes and a row of their history, and frees their numbers.
Packs have numbered rows too. So all that is short-lived overwrites a few hundred keys in the write buffer, and the storage engine did not change.

| For one transfer, on all replicas (`./piecewise steps --accounts 100000`) | c8f9d869 | A thin row at the commit | A bit at the commit |
|---|---|---|---|
| Changes to rows, with 7.2 for the tables' positions | 47.2 | 39.1 | 37.2 |
| New keys for RocksDB, calculated | 21 | 6.1 | 6.1 |
| Bytes given to the log | 4,419 | 4,679 | 4,054 |

The effect on CPU time shows only after flushes and merges, and is yet to be measured on a quiet machine.

## Options

| Option | Verdict |
|---|---|
| The part in the vote's own row, under the attempt's name | The study's `oneRow`, which gained 6% by dropping the part altogether. A real one would send each part to RocksDB, where a `Prepared` never went |
| History derived by a scan, when votes are forgotten | It halves the long-lived rows, but votes still reach RocksDB, each is read again, and scans make the write buffer spill |
| Votes kept in the write buffer across spills | A checkpoint must still store them. At 120,000 a second checkpoints come sooner than votes die |
| A shorter life for votes | That life is how late an attempt or a resend may be |
| The commit overwrites the `Prepared` with a thin row | Built first: "participant: a thin row for each committed vote". Every row is true by itself, so no reader needs a second. But it takes 87 bytes where 65 were guessed, and **the log grew by 6%** |
| **The commit sets a bit** | Chosen. Readers must join two rows, which `CommittedYes.resolve` does for tables and `LoggedCommits` for logs |
| One row for each write, with all its votes and decisions | 26 changes in place of 37, but at 1.25 votes a write only about 80 bytes fewer. Tables would then differ by how votes were batched, which multiplies the states of every exhaustive check. Worth a look if shards are ever packed |
| Packs as records, not bytes | About ten objects for each vote, kept for 20 s, which every young collection would copy |

The aim of 21 changes counted only the vote, the data and the id. It left out the tables' positions (7.2, which are never stored one by one), the count of keys (2.4), and any record of a decision.

**Where a replica's bytes are now,** for one transfer: `Prepared` 601, data 184, the id 118, history 117, the bitmap 65, packs 55, and the count 16. A `Prepared` packed by hand would save about 135 more, for a second encoding of the same record.

## Traps

- **A reply's position.** It was taken before the `Prepared` was in the open write, which had been harmless while the vote's own row came first. A step rule found it in 343 steps, and no unit test did. It is planted as `position-precedes-its-vote`.
- **Order within a write.** `conform` casts votes in the order of a write's changes, and a reused row kept the place of its earlier change. So a `Prepared` now goes last, and a vote that is decided before it is logged gets its own row.
- **A bit names a row, not an attempt.** In a table that is in mid-copy, it may name a later attempt. So a split's child never gets the bitmap, since the parent packs everything before the last chunk. And `recover` ignores it in an inexact table, where a committed part then shows as a yes that holds keys.
- **`recover` reads a serving shard in key order,** and a record may move from a numbered row into the history behind it. It therefore reads the numbered rows first.
- **One far deadline** kept its 63 neighbours' records as long as its own. Rows of history are now cut by the generation of each deadline.

**What a pack leaves out.** It has no id where the history has it. A split's child gets all packs, but only the history of its own slots. So if, within 20 s of a commit, the parent and every other part are lost, the child shows the attempt without its id. Nothing of it is then applied anywhere.

**Old folders** need no migration. Their `Prepared` rows have no vote, and they have no bitmap, which is how any large vote is still stored.

**Checks.** The shard's model did not change. Two step rules are new: a vote stays on record until it is forgotten or collected, and a commit's record is in the history before its row is reused. Checks pack two votes, or one.
The states of the exhaustive checks grew by less than 1% with the thin row. The schedule of `earlier-copy-is-kept` now uses a vote with a value, since a small one's row outlives its commit, and the second copy deleted it.

Five more bugs are planted for the new code, and the participant's checks found each in 1 to 13 s of search.

## The participant's own time

It takes 66 µs of a commit, in 14 steps, and the rows above did not change that. No method has over 3.5% of it. The dearest lines are the first in each step to touch a request, a lock or a table of positions, which points to cache misses and not to work.

Five shortcuts were tried together, as unsafe bounds: "participant: unsafe bounds on five shortcuts of a leader's hot path". They skip the upkeep after each input, the set of expected attempts, the look-up of peers' recovery points and the choice of a handler, and keep a new vote out of the cache's map.
By the profile they were worth a sixth of the participant, or 5% of a commit in `./piecewise steps`. In one duel on a busy machine they gained 0.2%, with quartiles of -12% and +10%. That cannot show 5%, but it gave no reason to ship them.

What would help is more votes for each visit to a shard, since a write carries only 1.25 at 40,000 a second. That needs fewer, larger logs, and then a leader with flat arrays.
