# B388: a sole survivor in the middle of a copy had half a transfer

**Found by** reading, as the rest of [B22](bug-22-survivor-in-mid-copy.md).

**How it showed.** A replica had missed a transfer within its shard, and was copying the table when the other two were lost. `recover` said that writes may be lost `IN PART`. The payer was debited and the payee was not credited.
The transfer was not listed, since its id and its record come later in the copy.

**Cause.** A copy [replaces rows in place](table-copies.md), and is exact only once the log has reached its latest chunk. A forced restart ends that log.

**Fix.** The rows that a copy replaces are kept beyond the client's keys (`BeforeImage`) until the table is exact again. Commands that follow an abandoned copy go to both. A forced restart puts them back, a page at a time,
so it always goes on from a state that the log once had. The position goes back first, or a crash amid that would leave rows behind it. Of several such survivors, `recover` takes the one that goes back least, and says what it gives up.
A no among the copied rows keeps nothing off its list, since the undoing may leave [a deposed leader's yes](bug-429-an-uncommitted-yes.md) in its place.

| Option | Verdict |
|---|---|
| Serve nothing from such a table | No half is served, but every key is lost even where an older table existed |
| Copy the ids and the history first | Chunks are from different times, so later keys can still show a transfer that those lack |
| Stage the chunks, and swap at the end | Not enough: a finished copy is exact only once the log has reached its latest chunk |
| Keep the image only until the last chunk (b526fd06) | It broke its own invariant in `table.safety.deep` after 21,182 runs, which was [B466](bug-466-a-copy-of-a-copy-passes-for-exact.md). It also left a finished copy, and a blank table's half, torn |
| The same, and list every id of a finished copy, since ids are copied after keys | It keeps more data. But a `MULTI` has no id, and a source that restarts sends ids that are older than the keys. To wait for newer chunks can deadlock, as in B466 |
| Keep the image until the table is exact | Chosen. One invariant covers every case |

**Cost.**

- **`recover` from such a survivor gives up more:** all writes since the replica fell behind. If it began blank, the shard is empty, where it used to keep the rows that had come. That holds until the log has reached the last chunk. So it is done only if the operator chooses it: see [B468](bug-468-recover-erases-the-last-copy.md).
- A replica that had rows reads and writes them once more before it copies, and they count against the copy's pace, so it takes up to twice as long. It needs room for both until it is exact. A blank one pays nothing.

The ids of a copy that is kept are now [fenced](id-fence.md).

**What remains.** A copy that 0.1.0 began has no image (for one that it continued, see [B469](bug-469-an-image-that-an-earlier-release-outran.md)). It is mended as before, and `recover` says that some keys are newer than others.

**Tests.** The invariant "a table is exact, or can undo its copy" in `table.safety.*`; `TornTableTest` for the undoing, which the log's model never asks for; `SurvivingReplicasTest`; `LossesTest`; and `SurvivorInMidCopyTest` on real processes.
