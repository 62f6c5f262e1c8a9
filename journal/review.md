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
