# Bugs in the connection and the front door

## Found

The checker found no bug in the connection, so there are no traces. Nor did the comparison with Redis 7.0.15, in one run of 3,000
generated episodes on a store in memory and one of 300 on a cluster. I had probed Redis's odd corners before writing the parser.

Two faults of speed were found on a cluster, and are beyond the checker, since every answer was right:

- Merging pipelined reads made overload feed itself. See [pipelining.md](pipelining.md).
- After a `FLUSHALL` of 356,000 keys, one `SCAN` took 63 s to walk their tombstones. The coordinator now bounds a call's pages.

## Planted

Each was planted once and run against the exhaustive check named, on 4 threads of a busy machine.

| Bug | Check | States | Seconds |
|---|---|---|---|
| The commands before a batch's failure are answered OK, though they did not happen | `refines.pipelines` | 226,330 | 4.4 |
| The parts of a refused batch run backwards | `refines.pipelines` | 443,677 | 5.6 |
| A batch in doubt is run again (CockroachDB 10023) | `refines.pipelines` | 573,892 | 5.0 |
| An `EXEC` in doubt is answered `TRYAGAIN` (CockroachDB 103817) | `refines.watch` | 450,100 | 6.7 |
| A `GET` overtakes a `TXN` | `refines.txn` | 14,943 | 3.1 |
| `TXN` replies come as they finish | `refines.txn` | 14,312 | 1.7 |
| A second `WATCH` renews the version | `refines.watch` | 1,638,913 | 4.2 |
| `EXEC` runs after a refused `WATCH` | `refines.watch` | 166,332 | 3.0 |
| The guess that `MSETNX` writes nothing is no condition | `refines.msetnx` | 401,581 | 2.8 |
| Requests go on while the socket has no room | `paced.any` | 6,716 | 0.6 |
| Room does not wake the connection | `answers.any` | 4,156,804 | 3.1 |
| `DISCARD` keeps the watches | `refines.multi` | 358,394 | 4.0 |
| A wrong guess is tried for ever | `answers.msetnx` | 344,999 | 3.8 |

The exhaustive checks at first missed the last two, and only the deep ones found them (in 31 and 458 runs). The first needs six
commands where the client sent five, so it now sends seven. The second is safe, and there was no check of progress with a rival
deleting keys; now there is.

The comparison with Redis was tried with one bug, that `WATCH` inside `MULTI` aborts it, and failed in its first episode.
