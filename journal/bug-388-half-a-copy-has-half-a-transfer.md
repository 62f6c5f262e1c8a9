# B388: a sole survivor in the middle of a copy has half a transfer

**Found by** reading, as the rest of [B22](bug-22-survivor-in-mid-copy.md). **It is open, and a fix is left to try.**

**How it shows.** A replica has missed a transfer within its shard, and is copying the table when the other two are lost. `recover` says that writes may be lost `IN PART`. The payer is debited and the payee is not credited.
The transfer is not listed, since its id and its record come later in the copy.

**Cause.** A copy [replaces rows in place](table-copies.md).

| Option | Verdict |
|---|---|
| Serve nothing from such a table | No half is served, but every key of the shard is lost. Worse |
| Copy the ids and the history first | Chunks are from different times, so later keys can still show a transfer that those lack |
| Stage the chunks, and swap at the end | Not enough: a finished copy is exact only once the log has reached its latest chunk |
| Keep each replaced range until the table is exact, and let `recover` put it back | **The one to try.** Commands that are applied after an abandoned copy must go to the kept rows too. A returning node needs room for its tables twice, and reads each once more. Tried: see below |

No option helps a replica that began its copy empty: the other rows then exist nowhere.

**The attempt.** The rows that an unfinished copy replaces were kept beyond the keys of the client, a page at a time. Later commands went to both, and a forced restart put them back. Its unit tests passed.
But `table.safety.deep` broke the new invariant, that undoing a copy gives the exact table, after 21,182 runs. The image was wrong as it began, in a table that took itself for exact.
The likely cause, not confirmed: a chunk has the position of its source, but does not say that the rows of the source are ahead of it. The next try is to send that too. The attempt was left out.
Keeping the image beyond the end of the copy was rejected: to mend the writes of the copy's own duration, it would erase all since the node left.

**Test.** `survivor-in-mid-copy-has-half.py`, which is expected to fail.
