# Checking a live cluster against its models

The models were written for checks of three keys. They now have to follow a cluster with millions, at the rate at which it works,
through `kill -9`, and stay the one definition that the plan uses. [docs/conform.md](../docs/conform.md) says what came of it.

## Following: a guide, not a search

Refinement keeps every model state that explains a run. We built the same for recordings (`Searching`), and ran both on one shard's
share of a real recording, on a busy machine:

| Messages a second, one thread | Every state | One state and a guide |
|---|---|---|
| Log model | 330 | |
| Shard model | 18 (276 messages in 15 s) | about 50,000, for both models together |

No constant factor closes that. Any unanswered prepare may have its vote, so the states double with each, and a busy shard has
hundreds. But the real shard wrote down what it chose: its log has the votes, in order. So a **guide** reads the hidden messages and
names the model's next step. The guide is not trusted. The step has to be on offer, and the model works out the vote from its own
keys. `Searching` stays for small models, whose authors should not have to write a guide.

Not built: persistent collections with a set of states (the doubling remains); an undo log (every model would need one); a second,
fast model (which is what drifts). For placement we expected the search to do, but each abandoned request leaves five or six
outcomes open for ever, so it has a guide too.

The price is that a guide knows its model's step names, and a stale guide looks like a violation. Three things needed thought:

- **A vote is cast in the model when it commits**, not when it is told: a part with one shard can commit, be read, and never be told.
  Since reads go before untold votes, such a part [sometimes has to be cast earlier](promises-check.md#conform-blamed-a-right-answer).
- **An abort can overtake a vote** that is cast and not yet committed. The moment of casting shows in no message. Rather than loosen
  the model, the guide delivers the abort again, as the network might have.
- **Whether a reign is real** is settled by looking ahead to its first confirmation, not by keeping both possibilities.

**Our wrong guess.** The model watches an unanswered read's keys for ever, so the guide has to drop the reads that the shard dropped.
It took "the replica's next message is a hint" for proof of that. The first long run gave four false alarms in 15 million messages:
a leader's hint can be about something else. The rule is narrower now, and a wrong guess is reported as inconclusive.

**A second wrong guess: counting patience in entries.** The guide gave up on a read after 200,000 entries, and on a write after 50,000. `ConformTest` was then inconclusive in one whole run of the suite of two,
and in two of seven runs on crowded cores. In the recording that was traced, a cold leader took 58,000 entries to answer one write, most of them questions about votes and resends, and it did answer.
So the guide now also waits for 5,000 commits (a read) or 2,000 (a write), since only commits make an open request dear, and holds at most 400,000 entries ahead. Both kept recordings then passed.
The recording of the suite's own failure, which was a read's, was not kept, so that it has the same cause is inferred. The flood itself is the store's: a backlog multiplies work.

## What changed in the models

Nothing that they allow, apart from a start in mid-life (`Past`, and a log's starting length).

- Whether votes commute was 2^n copies of the whole shard. It is now asked key by key, and for adds only at the lowest and highest
  sum. `CommutingTest` holds that to the old definition on 120,000 random cases.
- Scans kept a copy of every key, and now keep those that came or went.
- What grows for ever is on a `Shelf`: a `TreeMap` in a search, RocksDB here. Forgetting in the model was the other way, but the
  model may repeat any vote for ever, so that would have been a stricter model. 8 million messages were checked with a 512 MiB heap.
- Listing every step at every message was the other cost that grew. `Actions.among` lets the guide ask about one attempt.
- We first scanned the undecided votes and open reads, expecting a few dozen. During outages there are thousands, and that was
  over a third of the time. They are indexed by key now.

## Recording: nothing lost to a kill

A queue with a writing thread loses its tail at every kill, and then no run with kills could pass. A write for each step would put the
disk in the handler. So each node copies records into a ring that is a mapped file, which the operating system keeps when the process
dies, and a thread drains it. An input is recorded *before* its handler runs: the handler's disk write can outlive a kill that comes
before its end. A full ring ends the recording. These were argued, not built and compared.

One ring and one lock for each node, not for each thread: a record can be 16 MiB, and the lock is also what makes the node's clock.

**Order.** A logical clock rides on every frame, 16 bytes, because Raft's hidden messages are what orders a confirmation before the
next election. The clock is a word of the mapped file, since a node's disk carries causes from one life to the next. The same stamps
find gaps: if a peer heard a stamp above a node's last record, or met a life that is not there, something is missing.

**The start.** Replicas' tables are at different positions, and their logs have tails that may yet commit. So the start is not the
copy itself, but the copy plus what is applied up to the first confirmed reign.

**Excerpts** come from a second pass, which pickles the model 200 entries before the violation with just the shelved values that
those touch. Cutting entries out of the recording instead could have made a violation of its own.

## What it costs

`./piecewise bench-recording --nodes 6 --rate 20000 --accounts 300000 --warm-up 25s --time 12s`, with 256 shards on a quiet 32-core
machine, at 7656848. Three runs of each kind, in turns; every audit and every check passed.

| Records | Commits/s | CPU µs for a commit | Recording | Check, once stopped | Against the load's time |
|---|---|---|---|---|---|
| nothing | 19,300 | 866, 988, 1,048 | | | |
| 10% | 19,400 | 883, 894, 940 | 320 MiB | 3.5 to 4.1 s | 6.5 to 7.6 times as fast |
| all | 19,300 | 970, 1,039, 1,134 | 3.7 GiB | 17 to 20 s, about 1 million messages a second | 1.3 to 1.6 times as fast |

**These runs cannot resolve the cost of a sample.** They spread by 10% either way, and the p99 was 2 to 12 s even with no recording,
probably because the warm-up was too short. So they say nothing about waits. A profile of three nodes on a busy machine is more
direct: the tap and its encoding were in 2.7% of the Java samples with a 10% sample (54 of 2,030), and in 12.9% with all (283 of
2,195). That leaves out the kernel's writing.

Checking everything keeps up with 25,000 to 31,000 commits a second, so **at 40,000 only a sample would keep up** (calculated, not
run). It needs about half as much CPU as the cluster itself. An earlier try at 40,000 (fb9ad7d) overloaded the cluster with or without
recording. Two of its three recorded runs hit our time limit, and the third was checked at 0.8 times the load's speed, in 26 µs of CPU
for a message. Since then threads skip each other's records without copying them, and shards are dealt by their weight and not in
turn: 16 to 19 µs, though on another load. Every thread still reads every record; a file for each shard would end that.

## What it has shown

| Run | Result |
|---|---|
| 20 splits and moves of the hottest shard under `audit`, 10 with a kill | Passes: 28 models, 18.4 million messages |
| 17 kills, pauses, and erased, older, torn and flipped disks | Passes: 5.5 million messages |
| 13 cuts, slow links and disks, kills and pauses, over 17 splits and moves | Passes: 2.6 million messages |
| Scans, watches, large values and ids kept for 4 s, from a cluster with data, through splits, a drain and a join | Passes |
| `read-passes-a-prepared-write` | Fails at a shard. The ledger's audit passes |
| `split-misses-the-middle` | Fails at placement |
| `shard-model-without-escrow`, `log-model-without-coalescing` | Fail on recordings of the clean code |

It found no bug in the store. A test found one in itself: the placement desk's main interface was changed, nothing was recorded for
it, and its model passed with 0 messages. The test demands some of every model.

## Look-ups that share a name

`ConformTest` failed once at 194079de: a split's child answered a look-up, and the model allowed only its parent to.
Since the fix of B230, a transfer first asks each shard that has long been silent for an id, all under one name. A parent and its child have one model, which took two such look-ups for copies of one.
The recording was not kept, so this is from the message and the code. `ForgottenIdRecordingTest` has the same shape on one shard.
The model now names a read by its slot if its name is taken. The answers that it allows for each are as before. 287bd4cc did that for look-ups alone, and was replaced by this more general rule.

## A search for CI's failure

The failure of `ConformTest.aClusterWithDataConformsThroughAKillASplitAndAMove` at f56b0492 is still unexplained. That commit had the fix of B196, and lacked that of B230, so it was neither the stored seals nor the look-ups above.
The test passed 5 runs of 5, most of them on cores that it shared with another cluster or a build. So did 10 runs of its scene with two splits, two moves, and a random node paused for up to 2.5 s every few seconds.
