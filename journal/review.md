# An independent review

Someone who had written none of the code read the history of the tests, tried the launcher and the wire against their
description, and attacked the code that the checker does not run. It found no wrong answer and no lost data. It found four ways
for clients to kill a node. The machine was busy throughout.

## Small requests that cost much memory

Each was shown on a real cluster with 2 GiB heaps. The checker could see none of them: its values are tiny, and it does not
count memory. All four had one cause. Queues were bounded by the size of a *request*, and a few bytes of request can name a
megabyte of value.

| What clients sent | What happened | Now |
|---|---|---|
| One `MULTI` of 4,000 `APPEND` and `GET` pairs on a 1 MB value | Each read kept its own copy, and the limit on reads was applied afterwards. The leader ran out of heap. With 16,000 appends alone it stalled for over 5 s | Reads are counted as they come, and appends share one copy. `BeyondRedisTest`, `OpsTest` |
| 12 `SCAN … COUNT 1000` at once, over values of 1 MiB | Each page brought 257 values. Out of heap | One page at a time for a shard, and 32 rows unless the last was light. `ParticipantTest` |
| 600 `MGET`s at once, of 8 MiB each | A turn made all its frames before any counted against the peer's limit. Out of direct memory | They count as they are made: 563 were answered and 37 got `TRYAGAIN`. `RemoteLinkTest` |
| Three `EXISTS` at once, each of 700 keys of 1 MiB on one shard | A leader loads the whole value of every key that a request names. Out of heap | Mended later: [large-values.md](large-values.md) |

The last needs the table to answer a read in parts, or large values to have rows of their own. Either changes a contract.

## Tests that had been loosened

The enumerator's corrections were held against [semantics.md](../docs/semantics.md).

| Change | Judgement |
|---|---|
| A model's assertion counts in hidden steps | Right, and stricter. The sentence that says so was added afterwards |
| A shared model still receives on a node that is gone for good | Right: "shared models are only told" |
| Sampled states were not compared where a bound refuses steps | The reason was true, but the remedy too broad. They are compared again, with the states one refused step beyond allowed |
| Progress systems must be small enough to enumerate | Fair, and counted as too big |
| Systems that are stuck only beyond the bounds are left out | Fair, since either verdict is allowed. Their number now has a limit |

No fault test with real processes had been loosened. Some searches had been cut down, and each passed at its old strength
when that was put back:

- Replication's duelling leaders must reach two reigns at once again, and two deep refinements have their 3,000 and 500 runs.
- The connection's `MULTI` is checked pipelined again, and its calm deep search has its 1,000 runs.
- The participant's poverty runs in a storm again. Its three deep refinements had gone from 1,000 runs to 100 or 200, and the
  longer ones, which take minutes, are there on request.
- The comparison with Redis has its 150 episodes.

Others stay as they are. The participant's exhaustive checks gained bounds on queues, and its two debits run beside a real
fellow, not the model. Its deep refinements keep at most two attempts unanswered, and that of long lives runs only on request.
The benchmark's test expects fewer transfers, because the warm-up now climbs.

## The outside

Exit codes, JSON, error sentences, limits, `TXN`, `UNTIL`, stale builds and a built tree without Maven were as described. The
launcher did not work through a symbolic link, and now does. A watch on an absent key that is older than the retention time counts
as touched, which [wire.md](../docs/wire.md) had not said.

# A second review: resharding, the disk path and the checker's verdicts

Someone who had written none of it read the code for splits and moves, the rewritten storage path, and what decides a check's
verdict. Within the [promises](../docs/promises.md) they found no lost data, wrong answer or stall. They found one way to lose a
whole shard just outside them, and two ways to pass wrongly. Each has a test that failed before its fix.

## A directory that forgot could erase a healthy shard

`--accept-risk` says that what the vouched replica lacks is lost. For the directory that was far too mild. On six real nodes we
moved a shard to nodes 3, 4 and 5, erased nodes 0 and 1, and vouched for an older copy of node 2. The directory came back with the
founding chart, and `status` looked healthy, since hosts ignore epochs that they have passed. After a drain and a move its epoch
had overtaken theirs, with an entry that put the shard on its *old* nodes. Nodes 4 and 5 erased their replicas, and the shard never
served again, though none of its own disks had been touched. The planner could have made the same changes unasked.

The checker cannot find this, and there is no trace: the table's model never loses a commit, which is just what vouching allows.

| Option | Judgement |
|---|---|
| Only document it | The operator accepts the loss of a few writes, not of a shard that had no part in the accident |
| A leader that hears of a later epoch stops | Safe, but nothing could ever be moved or repaired again |
| **A host that gets older news sends its whole chart, and the leader logs it** | Every host's chart was committed once. A leader that knows less is otherwise deposed, so its write comes to nothing |

Open requests are dropped with it, since they may have ended in the lost entries, and their clients ask anew. The same steps now
keep the shard (`PlacementTest`). That left a hole if the hosts with the later chart were away: see [vouching.md](vouching.md).

## Two wrong passes

- **`conform` stopped at the clock of the quietest running node.** A paused or cut-off node still holds its lock, so all that the
  others did after it fell silent went unread, and the verdict was a pass for "what has been recorded so far". A node now cuts the
  reading short only if a peer may have heard something of it that is not in its records (`RecordingTest`).
- **Under `--time`, scouts reached an exhaustive check's goals for it.** They run beyond its bounds on messages. A check whose bounds
  kept it from its goal was reported as exhausted, and that verdict is remembered for runs without `--time`, which would have failed
  it. What scouts reach no longer counts (`AgendaTest`).

## Seen on paper, and left

- A build that ends between the start of `check` and its first look at the class files could have old classes' passes remembered
  under the new hash. The window is the time that it takes to load the suites.
- Under `--time`, an exhaustive search that gives up because too many model states explain a run is a sample, and passes. Its summary
  says why. Without `--time` it is inconclusive.
- A node counts as recovered by whatever chart it has, which may be another host's old one, and a child that is still receiving does
  not count. So a damaged store may be deleted a little early. That matters only if a second disk of the group is damaged too.

## What was read

All of this was read once, and apart from the findings above, not run.

| Read | Looked for |
|---|---|
| The participant, placement, replication, the table and the coordinator | Late orders, old and empty disks, erasure and founding, votes and undecided attempts across a split, large values across a split, a `TRYAGAIN` after an effect |
| `Pending`, `RocksRows`, `Spiller`, `RocksStore`, `PackedChanges`, the shared log's writer and segments, the scrubber | Reads that miss a buffer, half a write after a crash, a sync that misses a write, a false report of damage |
| `Lane`, `Cell`, `TurnDisk`, `DataFolder`, `Keeper`, the network | The order of syncs and of local messages, a name that is used again, a restart in the same process |
| `refine/`, `memory/`, the scheduler of `--time`, recordings, and the log's and the shard's guides | Passes without evidence, stale verdicts, gaps |

**Not read:** the models and monitors in `contracts/`, so nothing here says that they are strict enough; `world/`, `packed/`, `drift/`,
`reach/` and `plant/`; the shrinker; conform's shelves and its guide for placement; the codec's shapes; the shared log's index;
the connection's jobs; `audit/`, `fuzz/` and the benchmark.

# A third review: the work on speed

Someone who had written none of it read the changes since 2d27481. They found no way to lose data or to hang in the protocols or on the disk, one way to
a wrong answer on paper, and tests that could not fail. The changes to tests are in [changed-tests.md](changed-tests.md).

**The rehearsal could have answered real clients.** Its scratch cluster listened on any free port of 127.0.0.1, just when the node's own port is free and its clients keep
dialling. Had that port been among the ephemeral ones, then with bad luck they would have been told `COMMITTED` by a cluster that is erased seconds later. It was not seen to happen, and
the default ports are out of that range. Leaving out the cluster's own ports would not protect another's on the machine, so it now has a loopback address of its own (`RehearsalTest`).

**Stale traces passed.** A replay skips the steps that are no longer possible. `answer-to-an-earlier-roll-call` was stale from its first commit, since its fix added a field to the messages.
The search would not find it again, so that field was written into the trace by hand; every step then replays exactly. Each trace now has a patch that puts its bug back.

## Seen on paper, and left

- While one attempt on a key is in doubt for over 250 ms and reads of that key keep coming, some read is always old enough to hold back later votes. Those are then told only when someone asks again.
- The scratch cluster is founded with the handler that halts the process. With a full disk or failing syncs on its files, in seven ways, the node started every time. A disk that failed only
  between opening the scratch log and writing to it would stop the node.
- An erased replica's column family is emptied, but never dropped.

| Read | Looked for |
|---|---|
| `Telling`, `Locks`, `Outbox`, `Voting`, `Forgetting`, the bequest | A vote that becomes known unnoticed; a read that shows what a new leader would lose; advice to forget that is too early |
| `Pending`, `RowArena`, `RocksRows`, `RocksScan`, `Families`, `Edits`, `Cargo` | A page reused under a reader; ranges out of order; a sync that misses a table; a crash while an old folder is converted |
| `StoredLog`, `Understudy`, `Pipeline`, `Muster`, `Gate`, `Jobs`, `Stages`, `Lane` | The log's end after a restart; entries that nobody sends; `TRYAGAIN` after an attempt that may write; one machine's inputs out of order |

**Not read:** re-execution, the pages, the new scheduling of searches, `mutants/`, Ignite, and most of `bench`.
