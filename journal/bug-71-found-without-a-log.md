# Bug 71: `--found` reported success when its log was not written

**How it showed.** With the disk full for the log's first write, `node --found` printed "Founded" and exited with 0. A cluster of one then answered only `-TRYAGAIN`.

**Cause.** The founding rows were written only as the node closed, when failures are no longer reported.

**Fix.** `StoreNode.found` waits until the prepared stores are synced or the node fails, before it writes the nonce. A disk's failure is a refusal, with exit code 2.
It no longer halts the process, so a rehearsal that meets it is merely cut short.

**Test.** `FailedFoundingTest`, with a full disk and with a failing sync. Both print "Founded" without the fix. The script that first showed the bug now sees the refusal.

**Cost.** None that was noticed: the sync only comes earlier.

**Review.** An independent review reran the script, and founded with `--load` on disks from 8 KiB to 195 MiB. The eight that were too small exited with 2 while the keys were sorted, so they
did not reach the log. The one that said "Founded" served all its keys.
