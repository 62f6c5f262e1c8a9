# Bugs in the participant, and how well its checks bite

## Found by the checker

None. Most of the code was written before the checker ran, and no check has failed on it. The planted bugs below are the evidence that this
says something about the code.

## Missed by the checker

Both were found by reading, and fixed before any check had run. Put back, both got past the first suite.

- **A deposed leader commits what it declined** ([trace](../store/participant/traces/deposed-leader-commits-its-decline.trace)).
  It had not seen a deposit, so it declined; its successor voted yes; the decision went to the old leader, whose assertion
  would have halted the node. Random runs rarely keep a deposed leader alive for long enough. `safety.rival-leaders` is staged
  for it, and finds it with 5 seeds of 5 in 4 to 7 s. My first stages were useless: "two replicas serve" mostly held only while
  the news was on its way to the old one, and the driver had spent its sends on the way there.
- **Two attempts each hold back the other's credit** ([trace](../store/participant/traces/credits-withhold-each-other.trace)),
  with no holder on either key. A timer ends the wait, so no progress check can see it. The invariant "nobody waits for nothing"
  does, with a workload in which two keys of one shard are short at once.

Three faults of speed gave only right answers, and so are beyond the checker: see [hot-keys.md](hot-keys.md). A review also
found that a decision was ignored while its prepare was loading rows, that votes could be sealed and forgotten in one step, and
that the forgetting timers ran before recovery had ended. None of those could give a wrong answer.

## Planted

Each was planted once, and the default checks were run in a fixed order until one failed: one seed, 4 threads, a cold JVM, and
a machine at a load of 25 to 70. The first suite missed the five marked †, so checks and workloads were added for them: **it
found 26 of 31 unaided**, and that is the fairer guide to how it does on bugs that nobody thought of. I chose the bugs myself.

| Bug | Found by | Seconds in that check | Seconds in all |
|---|---|---|---|
| A one-shard commit leaves no record (CockroachDB 10023) | `safety.rival-leaders` | 3.1 | 21 |
| A vote is told before it is committed | `safety.poverty` | 8.6 | 9 |
| A leader reads without confirming its reign (etcd 741) | `refines-shard.stale-leader` | 2.0 | 80 |
| A read ignores undecided writes | `safety.poverty` | 5.4 | 5 |
| A resolver's refusal is not logged | `safety.poverty` | 4.5 | 4 |
| A refusal as busy is not logged | `safety.poverty` | 5.1 | 5 |
| A late copy locks again after its vote is forgotten (TiDB 43540) | `safety.poverty` | 5.6 | 6 |
| A waiter votes after the seal has passed it | `progress.coordinators-die` | 15.8 | 38 |
| A forgotten vote is reported as a refusal (CockroachDB 103817) | `safety.poverty` | 5.0 | 5 |
| Votes are forgotten without asking the fellows | `progress.coordinators-die` | 7.4 | 29 |
| "Settled" is said while an attempt is undecided | `progress.coordinators-die` | 9.7 | 34 |
| "Settled" is said without sealing | `progress.coordinators-die` | 13.5 | 36 |
| Escrow ignores pending debits | `safety.poverty` | 4.8 | 5 |
| Escrow counts pending credits | `safety.poverty` | 4.3 | 4 |
| Escrow ignores the holders' floors † | `refines-shard.two-debits` | 0.7 | 33 |
| A new leader serves before its locks are rebuilt | `progress.coordinators-die` | 13.4 | 27 |
| A resolver commits on the first yes of two | `safety.bank` | 3.4 | 14 |
| A decline releases keys before all votes are in † | `refines-shard.declined` | 0.4 | 34 |
| A recovered attempt's seat is given away | `safety.poverty` | 4.7 | 5 |
| A row is evicted before its write is committed | `safety.poverty` | 3.1 | 3 |
| A row is evicted when an earlier write to it commits † | `refines-shard.pipeline` | 0.6 | 29 |
| Applying and freeing the seat are two writes | `safety.poverty` | 4.6 | 5 |
| An id is not locked | `safety.bank` | 4.8 | 16 |
| An id is forgotten without expiring its deadline | `refines-shard.late-retry` | 0.6 | 33 |
| A deleted key is forgotten early | `refines-shard.long-watch` | 0.4 | 35 |
| A scan does not wait for undecided attempts | `refines-shard.surveys` | 1.3 | 32 |
| A scan overtakes the writes | `refines-shard.surveys` | 3.1 | 29 |
| The fellows are asked only once | `progress.coordinators-die` | 3.9 | 19 |
| A release wakes nobody | `safety.poverty` | 4.5 | 4 |
| A deposed leader commits its decline (above) † | `safety.rival-leaders` | 2.4 | 12 |
| Credits hold each other back (above) † | `safety.poverty` | 3.1 | 3 |

Storms hide bugs. With timers and mishaps unlimited, most attempts are refused before they meet: ignoring pending debits took
1,082 runs to find. With one replica a shard, six timers, two mishaps and a driver that does not keep resending, it took 3.

## Planted in splits and moves

No check has failed on the real [hand-over](hand-over.md) either; the one failure was the model's, which sent to a sibling as if over a local
link. That proved little at first. Of the first four bugs in `bugs/resharding`, **the checks that should have found them found none**, not even "the last parcel
leaves out all uncommitted writes". A split takes a hundred steps, so the workload was over before the slots changed hands, and the
tight limits of the deep check allowed a hand-over only when nothing was uncommitted. The checks `last-write`, `last-survey` and `busy`
came of that, and the deep search was improved at the same time.

Then each of the 20 got 30 s of all the split checks, with one seed and 4 threads on a busy machine. They found 17. The three marked † got
a check of their own. I chose the bugs myself.

| Bug | Found by `participant.split.` | Seconds |
|---|---|---|
| A write lands after the last parcel (MongoDB 26885) | `last-write` | 6.7 |
| The old owner still reads (TiKV 8034) | `progress` | 10.2 |
| A late first parcel resets the child (nearest to CockroachDB 16749) | `progress` | 12.1 |
| Uncommitted writes stay behind | `progress` | 12.3 |
| Undecided attempts stay behind | `progress` | 10.5 |
| Refusals stay behind | `bank` | 19.2 |
| Ids stay behind | `progress` | 19.6 |
| Both sides commit the whole part | `bank` | 5.1 |
| The parent settles for its child | `surveys` | 30.9 |
| The former owner refuses | `large-values` | 9.1 |
| The last parcel leaves before it is logged | `called-off` | 5.5 |
| Copies share a name | `progress` | 9.5 |
| An earlier copy is kept | `large-values` | 11.8 |
| A split is called off too late | `orders` | 12.7 |
| A late move is obeyed | `called-off` | 5.2 |
| New keys are not counted | `last-write` | 5.8 |
| A scan runs past the split | `last-survey` | 12.4 |
| The bequest dies with its leader † | `survives-a-crash` | 5.8, alone |
| A rerouted attempt starts afresh † | `coordinator.refines.straddler` | 4.1, alone |
| The generation stays behind † | `generations` | under 150, alone, with its diagnosis |

The coordinator's exhaustive check of a new map had only ever used a key that did not move.
