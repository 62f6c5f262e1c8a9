# Making pipelines fast without breaking their order

A connection's commands must take effect in the order sent. Requests to different shards take effect in any order, so the
plain way is one at a time, and then a pipeline is no faster than a loop.

Option 3 was kept until [B165](bug-165-a-pipeline-ties-shards-together.md), whose fix merged only within one slot. [merged-pipelines.md](merged-pipelines.md) has the present design and figures.

## Options

1. **One at a time.**
2. **Merge what is waiting into one transaction.** One commit, and the order holds trivially. If it fails, cut it at the
   failing command and run the parts.
3. **Merge, but limit how many slots a batch spans.** Kept at first. The limit is now one.
4. Send reads together and check their versions in a second round. Not built: with two busy keys it cannot tell which read
   came first, so it ends up as option 1 just where it matters.

All figures are from a machine that was very busy with other work (load 40 to 110 on 32 cores), in single short runs. Trust
only large ratios.

redis-benchmark, 8 clients, 16 shards on 3 nodes, SET / GET a second:

| | One at a time | Merge all | Merge, limited |
|---|---|---|---|
| No pipeline | 2,500 / 5,400 | 2,000 / 3,700 | 2,500 / 4,500 |
| 16 deep, one key | 2,900 / 5,600 | 31,000 / 58,000 | 39,000 / 69,000 |
| 16 deep, a million keys | 3,000 / 4,900 | 15,000 / 17,000 | 15,000 / 20,000 |
| 128 deep, a million keys | 2,800 / 4,900 | 69,000 / 89,000 | 58,000 / 70,000 |

## The wrong guess

I built option 2 and took it to be free. The ledger workload showed that it is not. A lone `GET` logs nothing and locks
nothing, but merged `GET`s are a cross-shard transaction that locks every key, the hot ones among them. Transfers wait, the
backlog grows, and the next batch is wider. No check could see it, as every answer was right.

The ledger with its reads pipelined on few connections (3 nodes, 64 shards, 100,000 accounts, Zipf 0.99, 15 s), median wait
of transfers / reads in ms. At 1,000 a second every node was paused once, for 200 ms.

| | One at a time | Merge all | Merge, limited |
|---|---|---|---|
| 2,000/s | 15 / 3,100 and 9 / 1,400 | 14,800 / 7,700, a quarter unanswered | earlier forms: 61 / 1,700, 31 / 3,600, 31 / 5,600 |
| 1,000/s | 22 / 3,300 and 103 / 6,900 | 13,500 / 8,700 and **4.5 / 3.2** | 243 / 8,400 and 33 / 2,300 |

Merging everything collapsed in two runs of three, and was by far the best in the third, because it clears a backlog of reads
at once. The other two never collapsed, but their reads fell seconds behind. A slow reader harms only itself, so the limit won. Until B165 it worked like this:

- A batch spans slots only if at least 8 calls are waiting. Light pipelining never takes a lock that it did not ask for.
- It may span 16 at first. That halves when a batch takes 30 ms, and grows by a sixteenth when a full batch is quicker.
  Growing by a whole slot each time was tried first (61 above), and swings between 1 and 2 under load.

8, 16 and 30 were reasoned, not tuned. The real cure is a cross-shard read that takes no locks, which needs versions in the shards.

## Two more prices

- A batch that is refused runs again singly, so that no command is refused for the sake of another. A batch that ends
  in doubt cannot: all its commands are answered `-INDOUBT`. While batches spanned shards, its keys on healthy shards also stayed locked until it was decided. That was B165.
- Only the first command's failure is true as it stands. A later one failed in a state that the commands before it would have
  made, so it runs again after them.

## A review of overlapping reads

Reads and `TXN`s of one pipeline now overlap, with [the exceptions to the order](../docs/wire.md) that this needs. An independent review
found no broken order and no hang in the code, and no place where the model allows more than those exceptions. It found these gaps:

- No check demanded that an answer be shared, or dropped and asked for again. The three `large-replies` checks now must reach
  the sharing and both reasons for a drop. `connection.refines.barriers` adds a plain write beside calls on another key.
- The audit had never held a `TXN` to its connection's order, nor pipelined one with anything but other `TXN`s. It does both now.
- A connection keeps about 2 MiB of replies and one more reply. But a client that turns from small values to large ones has up to
  256 reads open, whose answers are fetched before they are dropped. That is bounded, and can be 256 MiB for `GET`s.

One bug was planted against each order that remains, in `bugs/connection`. Each was searched for with one seed on four threads.

| Bug | Found by | Seconds |
|---|---|---|
| `read-passes-txn-on-its-key` | `refines.overlap` | 3.5 |
| `read-passes-read-of-its-key` | `refines.txn` | 5.5 |
| `shared-answer-passes-txn` | `refines.large-replies` | 4.1 |
| `read-passes-plain-write` | `paced.deep`; without the monitor, `refines.barriers` | 3.2; 11.1 |
| `txn-passes-plain-write` | `paced.deep`; without the monitor, `refines.overlap` | 2.4; 4.1 |
| `plain-write-passes-read` | `paced.deep`; without the monitor, `refines.barriers` | 3.4; 6.4 |
| `plain-write-passes-txn` | `paced.deep`; without the monitor, `refines.barriers` | 3.2; 6.9 |
| `replies-in-order-of-answers` | `refines.overlap` | 2.3 |

The audit, in 12 s without faults, found six of the eight at first. It missed the two between a `TXN` and a plain write, which show only across
keys and to another client. With a pipeline added for that, it found both, though `txn-passes-plain-write` in only one run of two.

## Reads of one key on one connection

A read must follow an earlier read of its key, so a hot key's reads would take a round trip each. Equal reads that may start together therefore share one request.
We also considered sending them all at once and giving each the newest answer. That needs a version with every read, and was not built. We first let reads wait in the same admission
queue as their connection's transfers, and they fell ever further behind: see [rounds.md](rounds.md).
