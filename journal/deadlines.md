# Deadlines and wrong clocks

An independent review reported two defects in `UNTIL`. They pull in opposite directions, so they were fixed together.

**`-EXPIRED` was not final.** A coordinator whose clock was past the deadline looked the id up, and answered `-EXPIRED` if it was free. Nothing was
logged, so a copy of the request at another node could still commit. With one node a day ahead, that node said `-EXPIRED` and the next said `COMMITTED`.
A client that then pays under a new id pays twice.

**One wrong clock could close a shard to every deadline.** A shard that forgets an id must refuse all deadlines up to that id's, and keeps a logged bound
for this. The leader's own clock decided when that was allowed. After one node and its client had been a day ahead, its shard answered `-EXPIRED` to fresh
ids, also after a restart of all nodes with the right time. The bound cannot be lowered again, since a resend of the forgotten id would then run twice.

## What `-EXPIRED` rests on

| Option | |
|---|---|
| Commit a record "expired" for the id | The record has to be forgotten in turn, so the bound and its defect stay. One fast clock would end ids whose deadline is still open, and the record would have to tell a resend with a later `UNTIL` apart |
| Raise the bound on a timer | Every shard would write all the time, also in an idle cluster. If most clocks jumped ahead, the bound would follow at once |
| **Raise the bound on request, only as far as the deadline in question** | One mechanism serves replies and forgetting. The bound already goes with a split, and lookups already wait for an attempt that holds the id |

A coordinator that thinks a request late now sends `Shard.Expire`. The leader raises the bound, and answers the lookup once that write is committed. The
coordinator says `-EXPIRED` only if the shard did. If the shard finds the deadline open, the transaction runs, so a node with a fast clock keeps working.

A late request costs a poll and a log write. One client, three nodes on a busy machine, the median of 300: 1.3 ms before and 2.6 ms after, beside 1.9 and
2.1 ms for a `SET`. A request that is on time takes the same path as before.

## Whose clocks

Only the last of these was built.

| Option | |
|---|---|
| The leader's and the coordinator's | Free, but they are often the same node. Forgetting has no coordinator |
| The times in recent prepares | Free, but an idle shard has none, and one with a single busy client has only one node's |
| A time in Raft's heartbeat replies | No new message, but it changes the contracts and models of the log and the table, which know nothing of time |
| **The leader polls its replicas when it needs to** | Four messages for a late request, and four for a shard's sweep, every 15 minutes. It stays inside the participant |

`ClockQuorum` takes the time that a majority of the replicas' clocks have reached. An id whose deadline lies beyond that is kept. Each poll starts afresh,
so two clocks that were wrong on different days do not add up.

**What remains.** If two of a shard's three clocks are ahead together, and a request or a forgotten id has a deadline that they have passed, the shard refuses
new ids with an earlier `UNTIL` until real time gets there. Safety wins. Because the bound stops at that deadline, clients with right clocks move it no
further than their own deadlines. With one replica down and the other two clocks on either side of a deadline, a request that seems late gets `-TRYAGAIN`. The ids that a
fast node accepted stay on disk until their deadlines, which may be years off.

## Why the checker and the audit had missed them

- **The store's model allowed the first.** Its step for `Expired` carried the comment "this does not bind other requests". Now it does bind them, and
  `coordinator.refines.late-resend` found the defect in the old code after 38,132 states.
- **No check could give one node a wrong clock.** Every clock drew from the same readings, so "most clocks are right" could not be said, and the shard's model may
  expire any deadline. With `clockReadingsOn`, `participant.safety.one-fast-clock` found the second in 3 runs.
- **The audit took `-EXPIRED` on trust** while an id had no outcome, and its runs are shorter than the retention time, so no id was ever forgotten. It now
  reports any outcome or effect of a request that was answered `-EXPIRED`. It still changes no clocks and forgets no ids; `WrongClockTest` does both.

Three more bugs were planted to test the new checks. An answer that does not wait for the bound's write is found by `participant.refines-shard.expiry`, a
majority of one by `participant.safety.one-fast-clock`, and a child that does not inherit the bound by `participant.split.expiry`. `conform` explained a
recording of 344,778 messages in which about 24,000 ids were sent twice around their deadlines, through a split and a kill.

**A wrong guess.** `participant.progress.long-lived` stopped reaching "forgot an id". I blamed a race between the poll and the sweep's first page, and made
the sweep wait for the poll. That is right, but it did not help. Runs of 400 steps in place of 200 did: forgetting now takes more steps, and two clocks.
