# What the checks of replication can find

All figures are from 4 threads of a 32-core machine whose load was 40 to 70. Counts of states and runs are sound; seconds are
pessimistic. The default checks took about 130 s in all there. They were not timed on 8 idle cores.

## Fitting exhaustive search

Real replicas have many more states than a paper's Raft: polls, syncs, hints to the client, and a founding that needs all three.
Each row is three replicas with a crash of the first leader. "Founded" starts from the state in which that leader reigns and all
is quiet. These were measured before the last changes to the protocol.

| Start | Crash | Commands | Timers | In flight | Terms | States |
|---|---|---|---|---|---|---|
| founded | restart | 1 | 1 | 2 | any | over 28 million, unfinished |
| founded | for good | 1 | 2 | 2 | any | over 27 million, unfinished |
| founded | for good | 1 | 2 | 2 | 2 | 1.06 million |
| founded | for good | 1 | 2 | 1 | 2 | 41,162 |
| founded | restart | 1 | 2 | 1 | 2 | 1.00 million |
| empty | restart | 0 | 1 | 2 | 2 | 8.44 million |
| empty | restart | 1 | 0 | 2 | 2 | 1.96 million |

A second message in flight cost 26 times the states, and a third term at least as much. We expected a change of leader to need two
timers, one for each follower. It needs none: the restarted leader polls, which frees its followers, and one with a longer log
polls back. So the last row is a complete search from the very start, with a crash and a new leader, and is a default check. The
largest that we finished, on request, has 22.8 million states.

## Planted bugs

Each was planted alone in the production code. The first round used the usual invariants (one leader a term, committed entries
agree, no quorum could elect a log that lacks one), the log's promises and random runs of safety and progress. Of 30 it gave a
verdict on 14. The misses taught more than the hits:

- **Suspects hide missing syncs.** Voting before the sync, or mistaking an old sync for a new one, only makes a disk "damaged",
  which the protocol survives. Four invariants now compare a replica's claims with its disk and its client (`Durability`).
- **Random runs seldom keep a deposed leader in the dark**: about one in 450 had one that was overtaken by a commit. Two checks
  now begin at such states.
- **The driver was too kind.** Its ids to confirm rose through the whole run, so an answer from an earlier term could never pass
  for a new one. They now restart with each reign, and the leader asserts that it is echoed only what it sent.
- **Three members are too forgiving** for a leader that removes itself, so one check has two.

Runs are those of the check that failed first, with seed 1; seven rows predate the last small changes to the protocol.
No check took more than 9 s to fail.

| Planted | Found by | After |
|---|---|---|
| Commits an earlier term's entry by counting (Figure 8) | invariant | 789 runs |
| Counts a vote from an earlier term | durable votes | 35 runs |
| Votes without comparing logs | invariant | 236 runs |
| Votes before the sync | durable votes | 3 runs |
| Follower commits past what it verified | invariant | 409 runs |
| Follower acknowledges before the sync | invariant | 38 runs |
| Leader counts its own unsynced entries | invariant | 6 runs |
| A sync of overwritten entries counts for the new ones | what is on the disk | 304 runs |
| Counts an acknowledgement from an earlier term | assertion | 16 runs |
| Gives up the log before the snapshot is saved | only saved is forgotten | 14 runs |
| Forgets unsaved commands | only saved is forgotten | 8 runs |
| No suspects at all | invariant | 1 run |
| A suspect's vote counts | invariant | 502 runs |
| A suspect's acknowledgement counts | invariant, from an overtaken leader | 4,614 runs |
| A suspect is cleared by an old entry | damage is made up for | 153 runs |
| A clearance for an earlier start is accepted | damage is made up for | 97 runs |
| Confirms a reign without asking | promise; refinement alone | 712; 1,143 runs |
| Any one answer confirms, even a suspect's or a learner's | promise, from an overtaken leader | 4,600 runs |
| Leads before the client has applied everything | promise; refinement alone | 56; 12 runs |
| Changes members before the last mark commits | invariant | 19 runs |
| Changes members without a joint step | invariant | 27 runs |
| A majority of the union of old and new members | invariant | 165 runs |
| A member that is leaving never stands | progress, exhaustive | 9,028 states |
| A poll from an earlier term gets no answer | progress, exhaustive | 86,706 states |
| A handover is obeyed by a replica with no members (a real bug) | assertion | 5,062 runs |

## Not found, or not clearly

- Four bugs that stall the log gave *inconclusive*, with a trace, and not *violated*: the leader keeps a restarted follower's old
  position; the window is never freed; a leader with an old table never fetches; `Taken` is ignored. Heartbeats and elections give a
  stuck log too many continuations to list.
- **Missed: a vote counts for any start of the candidate.** It needs an older disk, and late copies of both the support and the
  votes of one term. Only the first round tried it.
- Clearing a suspect before its entry commits failed only by accident, since the search for a founded log never ended.
- Two changed nothing that we could show, and we believe them harmless: applying before `Follow` (a probe always comes first),
  and `Lead` before the opening mark commits, when the client has applied the whole log.
