# One shard asks for all

**Problem.** A vote may go only when no shard can be in doubt about it. Every 30 s each shard [asked every other](shard-contract.md): 260,000 messages among 256 shards (calculated), within a few seconds,
and growing with the square. Runs tended to fall behind at about 30 s, when that first happened and tables were first saved.

| Option | Messages for each shard in a period | |
|---|---|---|
| All ask all | 1,020 | Too dear to do often, so votes lived for over a minute, and reached RocksDB |
| Ask only those met since | Nearly the same on the ledger | Needs a durable list, and goes wrong after [a split](hand-over.md) |
| A tree over the slots | A few | Each level adds a period, and the tree changes with every split |
| **A dean** | 9 | The dean handles five for each shard, which is little for hundreds of them. For many thousands it would take the tree |

"These slots have nothing undecided below this stamp" stays true whoever repeats it. So the owner of slot 0, which no split takes, asks everyone as before. The others ask only it, and are told what it has
itself forgotten. There is no new message and no new row. An idle cluster sends nothing.

The model gained one step: the dean may pass on what it has heard of all other slots, if it is true of its own. Two checks are new, because every refinement had made shard 0 the real one, beside models
that seldom settle. A dean that passes on its own seal was missed by the old refinement on three shards, and took a progress check 917 runs; `refines-shard.dean` finds it in 43. A dean that
does not ask on others' behalf is found in 10.

**The period is now 5 s.** Votes live for about 20 s, and most die in the [write-back table](write-back.md). The price: a coordinator whose clock lags by 4 s has attempts refused and retried once a period, and
one that is paused for 10 s or more answers `-INDOUBT` where it could have found the outcome. Both limits were six times as long.

## Was it the cause of falling behind?

Not shown. Twelve nodes on six machines, 100 million accounts, 20,000 transfers a second for 110 s, with only `Forgetting` and its period exchanged; one run each:

| | p50 ms | p99 | p99.9 | Longest | Worst second's p99 | Resends | CPU µs a commit |
|---|---|---|---|---|---|---|---|
| All ask all, every 30 s (as in 2d27481) | 17 | 106 | 276 | 904 | 397 | 41,488 | 670 |
| The dean, every 5 s | 19 | 69 | 111 | 310 | 138 | 4,845 | 693 |

The old way had one bad spell, at 105 s, which fits its third round; but its first two rounds hardly show, and its ordinary seconds were better. These machines vary by that much between runs.
Neither run fell behind at 30 s. By then saves were cheaper, a log's trimming had turned out to cost little (read, not measured), and reads no longer drained hot keys. So the likeliest story is that any small burst
tipped over a system that was already near collapse.

One shard without a majority stalls all this until it is back. The others then [delete the votes that it cannot need](bug-40-votes-fill-disks.md).
