# B2180: a backup and the feed lack a line after a trim

**Found by** an independent test on real processes, in 2 runs of 2. A backup ran beside payments with `XADD`, and each stream was then trimmed just past the backup's last line. The export and the feed together lacked a line that the cluster had.

**Cause.** A backup gave a payment that was under way the next free number, while the live shard gave that number to a later payment. `XTRIM` goes by numbers, so it deleted different lines in the two. Without a trim, 9 of 20 streams repeated or skipped a number.

One number served two readers. A restored stream may have no hole, and the feed goes on from the live cluster's ids.

**Fix.** The backup keeps the stamp that the shard gave such a line, beside its own. `restore` takes the backup's, and `export` prints the live id.
No trim can come between the cut and such a line, since its part held the stream's key. So the export and the feed give exactly the live lines.

The line's `balance` is still the one that adds up within the backup. If the live one differs, it is printed as `live_balance`.

| Not chosen | Why |
|---|---|
| Extend the cut until no stream has a hole | Each payment that fills a hole brings its other parts, which can open new ones. On busy accounts that never ends |
| Restore a stream with its holes | A stream's head only counts, and `XLEN`, trims and searches rest on that |
| Have the feed tell the live numbers of such lines | It would need a new kind of line, and a reader that ignored it would still be wrong |
| Number a line when its part votes | A payment in doubt would hold back all later lines of a hot account |

**Cost.** A new kind of row in a backup, for those few lines. An export's last ids can skip numbers, and then differ from those of a cluster that is restored from it.

**Tests.** `OvertakenEntryTest`. The script that found it passed its six rounds, in which the trims deleted 12 lines that the backups lacked.
