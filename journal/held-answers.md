# Reads hold back answers, not votes

**Problem.** A `GET` of a hot key drained its adds, and later adds waited *before* they voted. So rounds chained, and the p99 was four to nine rounds ([resends.md](resends.md)).

**Chosen.** An attempt cannot have committed while one of its votes is untold. So a read goes before the untold votes and waits only for the told ones. Meanwhile later adds vote and are logged
as ever; `Telling` holds back only the answer. That gives what versions would, with none kept. Versions alone are not strictly serializable here, and were not built. Holding answers is
the idea of response timing control (Lu et al., NCC, OSDI 2023).

- A vote is held back only for *older* attempts, so reads need no wounds.
- Nothing is logged. A new leader, a split, a new generation and a repeated question all make a vote count as told.
- A read waits for a confirmation, not for a sync, unless a write within the shard is uncommitted. A decision that it shows would be found again by any later leader.
- The shard's model now lets reads pass untold votes too, and the coordinator's checks show that the store is still serial on that.

## Phases against held answers

`mvn -q -pl store/participant -am test -Dtest=TrafficReport`. **Virtual time**, with real participants and free processors: 256 shards, 100,000 accounts at Zipf 0.99 (harder than the benchmark's million),
40,000 transfers with ids and 10,000 reads a second for 4 s, links of 1 ms, commits with a long tail. Accounts begin as after a minute of transfers, unless the row says otherwise. One seed.
Phases are 6c41c00, held answers 5d45e52. Each cell is the p99 in ms of all requests / of the ten hottest accounts; ∞ means that over 1% were refused.

| Traffic | Round of 8 ms: phases | held | 15 ms: phases | held |
|---|---|---|---|---|
| Uniform keys | 18 / 12 | 18 / 12 | 36 / 29 | 36 / 27 |
| **The ledger** | 50 / 56 | **22 / 27** | 277 / 318 | **47 / 54** |
| Its first seconds, with hot accounts at their floors | 317 / ∞ | 34 / 42 | ∞ | 101 / 139 |
| One key in every transfer, read 1,000 times a second; half the rate | ∞ | 25 / 26 | ∞ | 53 / 51 |
| The hot spot moves each second | 141 / 163 | 37 / 45 | ∞ | 107 / 164 |
| 80,000 reads a second | 70 / 82 | 22 / 27 | 212 / ∞ | 54 / 78 |
| 20 transactions a second that add to 100 accounts | 124 / 151 | 26 / 30 | ∞ | 60 / 84 |
| 1,000 `INCR`s a second | 48 / 55 | 30 / 34 | 129 / 150 | 88 / 99 |
| 1,000 `WATCH` loops a second | 51 / 55 | 24 / 25 | 238 / ∞ | 82 / 106 |
| 2,000 reads a second of two accounts across shards | 113 / 129 | 95 / 105 | ∞ | 441 / ∞ |
| 20 reads a second of 100 accounts | 99 / 111 | 71 / 80 | ∞ | 402 / 488 |

On the ledger, wounds fell from 7 and 11 in 100 requests to 0.5 and 0.9. Two rounds is the least possible p99, since over 1% of transfers are declined, and a decline is recorded in a second round.
**The aim of 2.5 rounds is missed:** it is about 3, and 3.5 for the hottest accounts.

**On real processes**, on a busy machine, alternately: 3 nodes, 16 shards, 2,000 accounts, 2,000 transfers a second for 15 s, 6 ms added to each sync and 0.5 ms to each link. Phases (01f7769) had a p99 of
343 and 74 ms, held answers (12565d3) 51 and 57. The median read went from 28 and 17 ms to 5. Every audit passed, and `conform` explained all 1.2 million messages of a later run on 100 accounts.
Three earlier runs side by side, and one at 12,000 a second, fell hopelessly behind on cores that others were using, and compare nothing.

**Exclusive locks against escrow**, again with held answers (f4d5d6b): the same on uniform keys. On the ledger at 8 ms the median is 487 ms against 9, and over 1% are refused.

## On the way

The ledger at 15 ms. The third and fifth rows were throw-away changes, and have no commit.

| Rule | p99 | of reads | |
|---|---|---|---|
| Held answers alone (2921582) | 59 | 302 | Each wound made a young vote count as told, and the reads starved |
| An add wounds other adds only once they are told | 53 to 65 | 40 to 63 | Kept. Being as slow with every wound failed the test of snapshots, where deadlocks are real |
| And only once no older holder is left | 114 | 90 | A tenth of the wounds, but wounds also cut convoys short |
| Reads hold nothing back for a holder that is 25 to 50 ms late | 48 | 45 | Kept. When a node pauses, 4% of requests pass 100 ms instead of 9 to 10% |
| The same after one round | 43 | 65 | Adds gain what reads lose |

A wound now asks only each fellow's first node: two questions for a transfer, not six. One message to the coordinator was not built; it would have to ask the same shards.

A limit of three writes in flight (76fe428) cut log entries from 241 in 100 requests to 181 at 8 ms and 111 at 15, for about 2 ms at most of p99. It was removed because the runtime's lingering fills
writes as well. The two were not compared on a quiet machine.

## A livelock at the floor

One seed of four stalled for half a second, and refused 2,489 requests. An old attempt's credit was withheld so that a key could drain. The debits that went first were waiting elsewhere for that very
attempt, so they were wounded, came back, and went first again. The rule dates from the first version. No progress check can see it, since a timer ends it. Now an abort gives the credits their turn once the
first of them is overdue; `HotKeysTest` fails without that. Another variant happened to pass on that seed, and would have hidden it.

## Planted mistakes

Five are in `bugs/participant`, and refinement finds each. Three are found by checks that were written for them. The search for `split-leaves-votes-untold` took two minutes, so `participant.split.held-vote` runs only on request, and
**the default plan is not known to find that one**.

## Left open

**Reads across shards still drain the adds**, as the last two rows show. Holding answers for them too would need a new leader to go on holding, or else reads that log nothing and are confirmed in a second pass.

Lingering has since been [removed](beats.md), so the limit on writes in flight deserves another try.
