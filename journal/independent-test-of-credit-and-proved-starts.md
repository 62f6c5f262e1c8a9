# An independent test of credit, proved starts, thin rows, stored filters and histories

The tester had written none of these. The test found **one wrong answer and one narrow loss, both in histories,** before any release. It found no fault in the rest, which was mostly read and not run.

## What was run

`testing/promises/run --acts main --seed 23 --minutes 6`, once, on four cores that other work shared: all 62 promises that it exercised held, in 888,701 requests.
It had kills and pauses, a kill of all nodes, old and empty disks, former replicas, lost witnesses, splits, moves, backups, the feed and 11 spells of overload. Its kills are plain, so its restarts can be proved.
It sends no `XADD`, and has three replicas. 43 replies took over 2 s, each by less than its node had stalled.

Five faults of `--acts disks` held too, each once, in 282,429 requests: `old-disk-in-place`, `all-go-back`, `demoted-beside-old-disk`, `replaced-wakes` and `moved-back-in-place`.
Both runs were before the two fixes below, and had [credit](credit.md), which was then taken out again. So they say nothing of the windows beside the other changes.

## A count did not fix a stream's lines (B781)

`XRANGE` inside `MULTI` counts the lines in the transaction, and fetches them afterwards, since lines never change. But a line is fixed only once the write that applied it is durable, and a count did not wait for that.

1. `t1` adds 70 to `b`, with a line, and writes on another shard too. It is answered. The shard applies it without haste.
2. `MULTI; GET b; XREVRANGE s + - COUNT 1; EXEC` reads 70, and counts one line.
3. The leader dies. Its successor finds `t1` undecided.
4. `t2` adds 5, shares the keys, and commits first. Its line is number 0.
5. The fetch lists the lines below 1.

`EXEC` answered 70, beside a last line of `t2` with a balance of 5. So it showed a payment that was sent after its snapshot, and lacked one that had been acknowledged.
This was found by reading, and reproduced by a schedule on the real classes from the connection to the log. No check could see it: the shard's monitor judges one page at a time, and the connection's model has no lines.
A `MULTI` that also read another shard went wrong in the same way. With [the fix](history.md), by which a count waits for its write, both schedules give `t1` and 70.

## A trim knew its last line only by number (B782)

`XTRIM` first finds the last line that is to go, and then deletes up to its number. If a `FLUSHALL` and new lines come in between, it deletes those, whatever their ids.
A schedule showed the new line deleted. Its clock stands still, so it did not show an id beyond `MINID`. With the fix, the trim names its stream's creation, and the line stays.

## Suspicions that were wrong

| Suspicion | Why it is safe |
|---|---|
| A follower enters a term without a sync, and is trusted again after a crash | The majority that elected that leader has synced the term, and no entry is acknowledged before its own sync |
| A run file or a seal outlives a later process, and proves a disk that has gone back to it | The later process has renewed a lease, so `ran` is beyond the seal |
| A disk is found old, claimed and then proved, and takes up its old clearance | The unproved start gave the chain a new name |
| A peer asks for a vote that lies only in a `Prepared`, before a new leader has read it | Nothing is served until every attempt is recovered |
| A split's child gets a committed `Prepared` without its bit, and applies it again | The parent packs and deletes those rows in the write of the last chunk |
| `recover` waits for a retraction by reading the vote's own row, which a small yes lacks | Only an aborted yes is retracted, and the abort gives it a row |
| A stored filter lacks a key that is spilled while it is built or saved | A spill adds to both filters under one monitor, and a save lists its files first |
| An early answer refuses a write that goes on | Only a `TXN` or a read of one key gets one, and the first gets `-INDOUBT` |

## Changed tests that are weaker

None hides a loss. The authors had listed the first four. Taking credit out restored three more: `SheddingTest`, `OverloadTest` and `ForwardingTest`.

| Test | What it no longer shows |
|---|---|
| `FullDisksTest` | That all three nodes fill, which was never promised. It bears four broken spells of refusals |
| `WitnessTest` | That a lost witness is reported within 12 s |
| `placement.slow-node`, `LoadTest` | Anything about the slow node's leads, which other checks and tests now judge. A stall that must move nothing lasts 2 s, not 4 |
| Most system tests | Nodes with users' options for the JVM |
| `DemoAndBenchTest` | That any commit is in time |
| Scenes that stop a node in order | An election from disks, since such a start is now proved. They were not looked at one by one |

Dating a connection before `connect`, in `testing/promises`, is as strict as before: no node dies and restarts within those 50 ms.
So is the runner's `throttles`: the one test that has it asserts only that things happen, and so cannot pass by being starved.

**Not tried.** Five replicas, health and `recover --witness` were only skimmed. The stored filter and thin rows had no test of their own, and the run's tables were small.
