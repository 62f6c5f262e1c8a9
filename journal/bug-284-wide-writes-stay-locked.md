# B284 and B338: wide transactions kept their keys for seconds or minutes

**Found by** independent tests at 305d4910, on 256 shards.

| Bug | How it showed | With the fix, in one run on three shared cores |
|---|---|---|
| B284 | With no fault, ten seconds of wide `MSET`s left keys locked for over a minute | 7 s |
| B338 | A coordinator was killed after ten `TXN`s of 900 payees each. A read of the payer then took 3.6 to 8.5 s | 0.4 to 0.8 s, and 0.3 to 0.4 s before the kill |

**Cause.** With no decision from the coordinator, each shard asked every replica of every other. That is 195,000 questions for one attempt, and a shard took one wide attempt at a time.

**Fix.** An attempt on ten shards or more has eight backup coordinators among its parts, ranked by a hash. They ask in turn, before the others would, and send them the same `Decide` that a coordinator sends. So there is no new message, and a node of 305d4910 follows it. The shard's model may now send that message too.

| Option | Why not |
|---|---|
| The coordinator keeps an attempt that it has answered `-INDOUBT` | It does nothing for a dead coordinator |
| Every part that resolves an attempt tells the others | A decision names 256 positions. If all parts ask at once, that is most of a gigabyte |
| The first parts in slot order are the backups | A coordinator that dies in mid-send leaves just those decided, or just the last without the attempt |
| The first backup asks after 200 ms | A question makes a shard refuse a part that has not come. A claim with a receipt is sent only after the other votes, so slow attempts would never commit |

**Limits.** A leader that takes over from a running one still asks by itself, at the old cost. [One that follows a restart](bug-412-wide-attempts-after-a-restart.md) does not. All parts also ask about an attempt whose eight backups all lack it or have decided it.

**Cost.** A wide attempt whose parts take over 0.8 s to arrive is aborted and tried again. A coordinator that loses a vote with large results, and asks again after a backup's decision, answers `-INDOUBT`.

**Tests.** `WideAttemptTest` counts the questions: 285 on 96 shards, where its earlier form had 27,360. `participant.refines-shard.wide` finds the planted `backup-coordinator-forgets-its-decline`. `AnnouncementRecordingTest` covers `conform`.
