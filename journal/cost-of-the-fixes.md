# What the fixes since 305d4910 cost

## Speed

`./piecewise bench --warm-up 40s --time 60s --rate 31000`, alternately, on an otherwise idle 32-core EPYC. That is the ledger on a million accounts, with 256 shards in 12 processes. Every audit passed, and every request was answered. Waits are in ms.

| Commit | Committed a second | p50 | p99 | p99.9 | Longest | Worst hot account's p99 | CPU µs | Changes of leader | Seconds waited for the host |
|---|---|---|---|---|---|---|---|---|---|
| 305d4910 | 30,108 | 12.1 | 31.5 | 44 | 81 | 37 | 563 | 0 | 109 |
| a1937a62 | 30,089 | 13.5 | 36.1 | 52 | 118 | 43 | 619 | 1 | 6 |
| 305d4910 | 30,103 | 12.8 | 33.8 | 48 | 84 | 40 | 605 | 0 | 5 |
| a1937a62 | 30,066 | 13.1 | 34.1 | 47 | 89 | 40 | 615 | 4 | 8 |
| 305d4910 | 30,073 | 12.3 | 32.4 | 49 | 103 | 39 | 560 | 0 | 6 |
| a1937a62 | 30,060 | 12.0 | 29.8 | 41 | 63 | 36 | 560 | 1 | 2 |

The medians are 9% more CPU and 5% more at the p99. The ranges overlap, so three runs do not establish either.

After further fixes, in the same way:

| Commit | Committed a second | p50 | p99 | p99.9 | Longest | Worst hot account's p99 | CPU µs | Changes of leader | Seconds waited for the host |
|---|---|---|---|---|---|---|---|---|---|
| 305d4910 | 30,083 | 13.3 | 35.8 | 50 | 101 | 42 | 593 | 0 | 63 |
| b8b337db | 30,096 | 13.5 | 35.8 | 51 | 84 | 42 | 612 | 1 | 13 |
| 305d4910 | 30,063 | 11.9 | 30.2 | 42 | 75 | 36 | 555 | 3 | 2 |
| b8b337db | 30,072 | 12.3 | 32.1 | 44 | 75 | 38 | 580 | 1 | 3 |
| 305d4910 | 30,156 | 11.8 | 29.6 | 41 | 68 | 36 | 544 | 3 | 2 |
| b8b337db | 30,054 | 12.4 | 31.4 | 43 | 67 | 37 | 594 | 0 | 2 |

The medians are 7% more CPU and 6% more at the p99. The ranges overlap again, but five of the six pairs have more CPU in the new code, and none has less. Which fix costs that was not traced. The old code changes leaders too.

With [the history of commits](bug-242-lost-list.md) too:

| Commit | Committed a second | p50 | p99 | p99.9 | Longest | Worst hot account's p99 | CPU µs | Changes of leader | Seconds waited for the host |
|---|---|---|---|---|---|---|---|---|---|
| 305d4910 | 30,052 | 12.0 | 31.3 | 45 | 90 | 38 | 573 | 0 | 5 |
| c8e0243c | 30,021 | 12.8 | 33.0 | 45 | 80 | 39 | 622 | 0 | 2 |
| 305d4910 | 30,066 | 13.1 | 34.2 | 48 | 82 | 40 | 598 | 1 | 25 |
| c8e0243c | 30,073 | 20.2 | 61.1 | 89 | 166 | 70 | 618 | 0 | 188 |
| 305d4910 | 30,034 | 11.7 | 28.8 | 41 | 81 | 35 | 547 | 2 | 14 |
| c8e0243c | 30,125 | 12.1 | 30.8 | 42 | 69 | 37 | 590 | 1 | 1 |

The medians are 8% more CPU, 5% more at the p99, and 13% more bytes written (9,562 for a commit against 8,483). One run of the new code missed the limit of 50 ms. The host took 2.5 of its cores on average, against 0.2 at most in the others.

With all the fixes:

| Commit | Committed a second | p50 | p99 | p99.9 | Longest | Worst hot account's p99 | CPU µs | Changes of leader | Seconds waited for the host |
|---|---|---|---|---|---|---|---|---|---|
| 305d4910 | 30,081 | 13.1 | 34.1 | 48 | 90 | 40 | 586 | 0 | 70 |
| b09725fe | 30,034 | 13.2 | 34.7 | 48 | 78 | 41 | 626 | 0 | 6 |
| 305d4910 | 30,006 | 12.2 | 31.0 | 43 | 72 | 37 | 571 | 0 | 9 |
| b09725fe | 30,109 | 13.3 | 34.3 | 48 | 77 | 40 | 624 | 2 | 23 |
| 305d4910 | 30,083 | 11.6 | 28.4 | 40 | 62 | 34 | 534 | 1 | 3 |
| b09725fe | 30,104 | 13.0 | 33.6 | 47 | 85 | 40 | 623 | 0 | 4 |

The medians are 9% more CPU, 11% more at the p99, and 14% more bytes written (9,674 against 8,488). Every run kept the limits. The ranges of CPU and of bytes no longer overlap, and those of the p99 still do.

Higher rates, and a single replica, were not timed.

## Availability, set-up and formats

| Fix | Cost |
|---|---|
| [Leases](bug-233-woken-nodes-confirm.md) | With the share and one node out together, no node answers until `resume` |
| [Stale records](bug-236-stale-record.md) | A power cut while the share is out needs `resume`. After any power cut, an election from disks comes about 5 s later. The share's load grows with the square of the nodes |
| [Replaced processes](bug-368-originals-wake-before-the-share.md) | A pause of 3 s while the share is out needs the share or `resume`. Without a witness, so does the loss of half of the nodes. Hellos are 16 bytes longer |
| [Refused `TXN`s](bug-250-tryagain-for-a-committed-txn.md) | Libraries get `-INDOUBT` in place of `-TRYAGAIN` |
| [Orderly stops](bug-372-stop-between-pieces.md) | redis-py can raise `InvalidResponse` once on each connection |
| [The feed's room](bug-384-the-feed-fills-the-disk.md) | Cursors expire sooner on a small disk |
| [Foundings](bug-206-founding-without-the-share.md) | A sole founder needs a marker on the share. A machine that remembers no founding waits for most nodes |
| [A sole replica's last block](bug-240-a-sole-replicas-last-block.md) | Two syncs for each commit |
| [Clients' timers](bug-249-pipeline-outlasts-its-timer.md) | The tail of a slow pipeline from Redisson or go-redis is refused |
| [Users](bug-263-late-grant.md) | Cluster version 2. A starting node refuses until it knows the users, in an open cluster too |
| [A hung disk](bug-287-a-hung-disk-keeps-its-vote.md) | A shard with two such members refuses reads too |
| [Undoing a copy](bug-388-half-a-copy-has-half-a-transfer.md) | A replica that had rows needs up to five times their room while it copies ([B505](bug-505-a-repair-fills-the-disk.md)) |
| [Restored ids](bug-389-a-restore-has-no-history.md) | Eight shards or more, and one on each node, store every restored id |
| [Uncommitted votes](bug-429-an-uncommitted-yes.md) | One more row for each part that aborts after a yes |
| [`redis.asyncio`](bug-486-asyncio-pipeline-runs-again.md) | A full node cuts redis-py's largest bulk loads |
| [Cursors at version 1](bug-255-cursor-after-a-grant.md) | Until `upgrade`, a restricted user's scan must stay on one node |
| [The gate's goals](bug-314-partial-gate.md) | The gate can take eleven times its `--time`. The repository holds 6 MB of runs |
