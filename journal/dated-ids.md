# Only a dated id is forgotten

**Problem.** A resend paid twice once its id had been forgotten, if it had no `UNTIL` (K4), as in every example, or a new one ([B7](bug-07-moved-deadline.md)). We had called that impossible to cure, since
a shard that has forgotten an id cannot tell its resend from a new id. That holds only if the deadline is apart from the id.

**The rule.** An id that ends in `@` and 13 digits has that deadline for good. Forgetting it expires that deadline, and every resend names it. Any other outcome is kept for ever, as TigerBeetle's are.

## Where the permanent outcomes live

| Option | Cost | Verdict |
|---|---|---|
| Undated ids under a new prefix, which the sweep does not visit | The first release stored them among the others. So each undated `TXN` looks in two places for ever, or until a migration that needs a flag, through splits | Rejected |
| Dated ids under a new prefix | The same for dated ids, since an old id may happen to look dated, and that is the fast path | Rejected |
| An index of the dated ids, as deleted keys have | One more write and one more deletion for each dated `TXN` | Rejected |
| **One place for all, and the sweep passes over the ids while all are permanent** | See below | Chosen. No row moves, and no lookup changes |

At first, one dated id made every sweep read all the permanent ones. And a sweep read 1,024 rows a second unless most were garbage, which an hour of 40,000 ids a second outruns on fewer than about 230 shards.

Now the leader counts the dated ids, from its last whole sweep and its writes since, and logs that with its progress. A sweep reads the ids only if there are at most four permanent ones for each dated one, beyond the first 1,024.
A dated id lives through six or seven sweeps, so it pays for at most about 35 rows read, and for 7 where all ids are dated. The price is that up to a fifth of a mixed shard's ids may be expired ones that wait. To forget late is always safe.
A sweep also paces itself to end within half a generation. These are counts, which `ParticipantTest` holds at 5,000 ids. They were not timed on a large shard.

Rows ordered by deadline would cost one range deletion for many ids. That needs the migration that the table above rejects, and was not built.

## Counting them

`status` needs the count at once, so it is kept with the count of keys, in the same row and through splits by the same code. An undated `TXN` therefore also writes that row, once in a batch.
The first release's outcomes are in no count. Counting them before serving would stop an upgraded shard for a scan of an hour's ids, so the sweep marks and counts each when it would have been forgotten.

## `UNTIL` beside a date

The earlier of the two is the request's deadline. Ignoring `UNTIL` would let a request run after the time that its client gave. The id's own date decides whether it is too far off, since it is kept until then.

## What went

| Deleted | It was for | Why that stays fixed |
|---|---|---|
| Claims that renew an outcome under a later deadline | B7 | No resend can put a dated id's deadline off, and an undated id is never forgotten |
| `PrepareInGeneration` and `GenerationHint`, and with them the refusal of each coordinator's first claims in each generation | [B8](bug-08-paused-node-runs-twice.md), a copy that was held up until its id was forgotten | The same |
| The audit's leaving out all that came after the retention time | B201 | It now leaves out only the late `UNKNOWN` and `EXPIRED` of dated ids |

The ledger's id is `{name}@deadline`, so that its journal key keeps its 16 bytes and its slot. An id grew from 12 bytes to 28. What that costs was not measured.

**The upgrade has one trap.** A program whose ids happen to end in `@` and the time of their making now gets `-EXPIRED`. It is refused, never applied twice, and the changelog says so.
