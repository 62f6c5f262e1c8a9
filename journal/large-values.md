# Large values get rows of their own

**Problem.** Three concurrent `EXISTS` of 700 keys of 1 MiB killed a real node ([review.md](review.md)). A leader loaded each row
whole before it knew its size, and admission counted only the bytes in requests. The checker counts no bytes.

## Options

Only the third was built, so the choice rests on argument.

1. **Reads of the table bounded in bytes**, and a part declined once its rows exceed a budget. Then `EXISTS`, `DEL` or a small
   `MSET` of such keys is an error, and `FLUSHALL`, which deletes a thousand keys at a time, cannot finish.
2. **The table leaves large values out of its answer.** It would still read and decode 700 MiB, on a thread that others share.
3. **A value above 1 KiB has a row of its own** (9465f73). The key's row holds an *outline*: length and version. Kept. The table's
   contract did not change, and scans lost their guessing about page sizes.

Only `GET`, `IFEQ` and `APPEND` need the bytes. Such work takes a slow lane, `Bodies`: one fetch at a time, of about 1 MiB or one
part, asked only once the results of the last have left. Outlines tell beforehand which operation would take a part past 16 MiB, so
it is declined there with nothing later loaded. That rule is in `Judge`, which the model shares. The price is a second trip to the
table for a `GET` of a large value.

## Wrong guesses

- That a fetched value could stay whole while its row was in use. With 600 overlapping `MGET`s, queued requests kept each other's
  values in memory until some were refused. Each fetch now first turns unneeded values back into outlines.
- That the checks would catch shedding a value whose write was not committed. They did not, until the second write in
  `large-replaced` was large too. Four other planted bugs were each caught within 6 s: a late fetch that overwrites a newer value, a body left
  behind, a new leader that does not fetch for its undecided appends, and shedding what a holder needs.

## The relatives

On three nodes with 2 GiB heaps, on a busy machine. No node ran out of memory. `HostileClientsTest` has most of these, the
heaviest behind `-Dpiecewise.heavy=true`; those marked * were run by hand, on four cores and 64 shards.

| What clients sent | Now |
|---|---|
| 30 `EXISTS` of 700 large keys; `DEL` of them; 12 `SCAN`s | Answered; no value is loaded |
| `MGET` or `IFEQ` of all 700 | An error, a decline or `TRYAGAIN` |
| 2,000 `APPEND`s of one byte, each writing a megabyte | Paced by the slow lane |
| 3,000 headers that promise 1 MiB | Each used to claim it, and got others closed. Memory now comes with the bytes |
| Half-sent requests up to the clients' budget | The largest holder used to be closed, which would be an honest `MSET`. Now it is bytes times time |
| A 1 KiB `SCAN` pattern on 1 KiB keys | Could hold a thread for about a second (calculated). Long patterns get short pages |
| 6,000 `GET`s of 1 MB that nobody reads * | A bystander's longest wait was 0.06 s in one run and 1.8 s in another |
| Six `EXEC`s that write a key and read 300 MB; 600 `MGET`s of 8 MB across shards * | **A bystander waited 8 to 16 s**, leaders changed, and nearly all the `MGET`s were refused |
| 400 `MSET`s of 7 MB, each followed by a reset * | **A bystander waited 9 to 11 s**; this ran straight after the row above |

## Votes without their results

A vote was logged with its results, so a read across shards cost three copies of all that it read. Now one that has read over 64 KiB is logged as a bare yes (51bb047). Its leader can repeat it
until it is decided; anyone else answers `Forgotten`. Then a read runs again, and **a transaction that also writes is `-INDOUBT`**, where it used to get its answer from the next leader.

100 `MGET`s of 8 MB at once, on three nodes and 64 shards, alternately, on a machine that grew busier:

| | Answered | The bystander's longest wait | The nodes' folders |
|---|---|---|---|
| Results logged (12565d3) | 24, 30 | 2.8 s, 4.3 s | 7.5 GB, 8.6 GB |
| Not logged | 100, 30 | 0.7 s, 2.6 s | 0.2 GB |

The second build also has other changes to the runtime and the gate. I did not find out why its second run refused 70.

## Left open

Bystanders still wait. The results share links and threads with everything else, and the gate cannot know their weight beforehand. Coordinators now drop rounds once they hold 64 MiB of results, which bounds their memory but not
the shards' work. Pacing fetches by the outbox did not visibly help. The cure may be an allowance of bytes in each part.
The budgets were also per shard, so a node that led very many could hold 16 MiB for each: see [bug-41-node-memory.md](bug-41-node-memory.md).
