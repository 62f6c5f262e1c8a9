# Bugs that nobody chose

**The problem.** Whoever plants a bug has a promise in mind, and so a check. The catalogue cannot show a promise that we forgot to make.
PIT's mutants can: [`./piecewise mutants`](../testing/mutants/README.md) draws them at random, and gives the checks alone 120 s on two threads for each.

PIT's own runner was not used. It wants JUnit tests, takes a timeout for a kill, and would not replay a trace. Its engine is a library here.

## Three draws

Each is 300 of about 4,000, and each was measured once, on separate machines of uneven speed. Checks were improved after each, and **the
store changed between them too**, so the columns differ for two reasons. Sampling alone gives about ±15 (95%).

| Seed, and commit | 1, c0d1bb1 | 2, 23c2f59 | 3, 3d5de02 |
|---|---|---|---|
| **Killed**, with a trace that replays | **194 (65%)** | **207 (69%)** | **218 (73%)** |
| A check could no longer reach its goal | 9 | 8 | 6 |
| Hung; crashed the checker | 1; 0 | 2; 1 | 2; 0 |
| Survived: equivalent, or only removes an assertion or a mark | 9 | 9 | 8 |
| Survived: pacing, such as windows, turns at a lock, or how soon a new leader is found | 39 | 51 | 52 |
| Survived: beyond the bounds, such as production's settings and large limits | 12 | 9 | 5 |
| Survived: we could not decide | | 1 | |
| **Survived: a real gap** | **36** | **12** | **9** |
| Of those, killed once the gap was closed | 30 | 6 | 3 |

| Killed | Replication | Table | Participant | Coordinator | Placement | Connection |
|---|---|---|---|---|---|---|
| Seed 1 | 44 of 56 | 5 of 13 | 75 of 109 | 30 of 57 | 29 of 53 | 11 of 12 |
| Seed 3 | 47 of 66 | 9 of 10 | 74 of 97 | 36 of 63 | 42 of 51 | 10 of 13 |

The third draw is the fair score: of its 262 mutants that no earlier draw had, 189 were killed (72%). The unchanged code held in all 18 runs.
Many kills are cheap: 34 of the 218 are exceptions. The classes are one person's reading, and pacing is the generous one: a mutant is there if it
breaks no promise that we make, though it may ruin the latency. Over half of those are in the coordinator and the locks, whose overload control and
fairness no check judges. [The rows](../testing/mutants/results) have every mutant.

## What the gaps were

**We expected the search to be too short.** It was not: the median kill takes 3 to 4 s, and 616 of the 619 came within a minute. Only one survivor was a miss of the search.
Nor was it coverage: only 4, 5 and 2 survivors never ran. **The code ran, and nobody minded.** A model may refuse, drop or delay anything, and every
client asks again. So a directory that refused every sound split, or a leader that never freed a seat, kept all its promises.

| Nobody had promised that | Now |
|---|---|
| Without a fault, nothing is refused or waits for a timeout | `promptly`, a progress check whose runs fire no timer: `store.prompt`, `placement.prompt` |
| A sound change succeeds; drains empty, pins hold, the spread evens out, the dead are replaced | `placement.anything` makes changes up, against a model with no excuses; `placement.repairs` |
| Counts return to zero, old ids go, and surplus replicas stop | Leaders and coordinators must come to rest; `participant.progress.long-lived`, `store.tidy-resharding` |
| Moves and called-off splits are answered, and every node learns the map | `participant.progress.orders`, `store.tidy-resharding` |
| An id is kept for its whole time. The model may age at will, so refinement cannot tell | An invariant on the table's writes. **This gap hid a wrong answer: an id that takes effect twice** |
| Adds share a key; the preferred member leads; a leader without a quorum steps down | `participant.safety.escrow`; `replication.progress` |
| Anything at all, of the splitter, the roll call or vouching | `placement.splitter`, `placement.roll-call`, `replication.progress.vouched` |

The 17 new checks take about 70 s between them on two threads of a busy machine, and by our estimate a sixth of the turns under `--time`, which the other checks lose. Most of them, with some that gained a promise, ran 480 million steps on the unchanged code without an alarm.

**Still open:** 17 of the 57 gaps are about memory. Nothing checks that bytes are weighed rightly, or that a cache is emptied. The store's model
also has no `SCAN` of more than one page. `contracts/ops` is not mutated, since models and code share it.

## What the new checks found

- **A real bug.** An answer to an earlier roll call counted in a later one, so a disk could be vouched for on old news. Calls now have names. The trace is in
  `store/placement/traces`; its driver calls twice in one start, and we found no such run across a restart, which is what a node would do.
- **A hole in the plan.** No check had run a real coordinator's count during a split. The shard's model allowed an answer for slots that had been given away before the question
  came, and the coordinator asserts otherwise. Real shards never do that, so the model is now stricter.

## Wrong guesses

- *Promptness can begin from a staged start.* The shrinker cut the start away, and blamed requests that came before any leader. Drivers now wait for a predicate.
- *Without faults nothing needs a timer.* The checker's links reorder. The log mends that at a heartbeat, so `store.prompt` runs on its model. An abort that overtakes
  its request, and an attempt that is resolved across a split, wait for a patrol, so those runs are excused.
- Five first versions promised too much, and were loosened: a directory that moves (the table's model knows no members), a read across a cut (the driver cannot cut it
  anew), a move that a later one replaced, handing back while a member is gone, and reading the disk of a node that is gone.

## Messages and handlers

Every `check` ends with this report. Here is `check --all --time 420s` on eight cores, at 3d5de02.

| | Message handlers | Reminder handlers | Messages sent | Marks | Never reached |
|---|---|---|---|---|---|
| Replication | 21 of 21 | 10 of 10 | 19 of 19 | 13 of 13 | |
| Table | 15 of 15 | 5 of 5 | 15 of 16 | 2 of 2 | Sending `Log.Taken`: no run applies enough commands |
| Participant | 27 of 27 | 8 of 8 | 27 of 27 | 34 of 34 | |
| Coordinator | 11 of 11 | 1 of 1 | 8 of 8 | 16 of 17 | "dropped a round that read too much" |
| Placement | 26 of 26 | 4 of 4 | 27 of 27 | 12 of 12 | |
| Its splitter | 2 of 6 | 1 of 1 | 2 of 2 | | `Answer`, which it ignores; `Moved`, `SplitDone` and `SplitOff`, which nobody sends it |
| Connection | 3 of 3 | 1 of 1 | 3 of 3 | 3 of 3 | |

Before this work `Raft.AcceptRisk` was never taken, `COPY_PAGE` never fired, and the splitter was in no check, so the report did not even list it. Even then nearly every
handler was reached, while a third of the mutants lived. Coverage says little here.
