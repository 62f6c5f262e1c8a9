# Bugs in the coordinator, and how well its checks bite

Times are with 4 threads on a machine that other work kept at a load of 35 to 100, so they are upper bounds.

## Found by the checker

**Two coordinators gave different attempts one name** ([trace](../store/coordinator/traces/shared-attempt-name.trace), 4 steps,
16 states). The name was built from `Context.incarnation()`, which differs only between the starts of one machine. A shard
would have answered one transaction with another's vote. The runtime happens to draw incarnations at random, so no cluster
would have shown it. It was suspected on rereading the API, and the first run of the checks confirmed it. The name now
includes the coordinator's address.

## Missed by the checker

Both are about amounts, which the checks do not measure: their stores have three small keys. Each has a unit test instead.

- **One `SCAN` took 63 s** on a cluster after a flush of 356,000 keys. It went on until it had keys, ten deleted rows a round
  trip. The answer was right, and it did finish. It now doubles its pages and stops after 32.
- **A read could gather 1 GB**, since the cap on values was for each shard. Found by reading.

## Planted bugs

| Mistake | Found by | After |
|---|---|---|
| Abort on a timeout (CockroachDB 48301) | `safety.timeout` | 4 states, 0.6 s |
| An unknown outcome reported as `TRYAGAIN` (CockroachDB 103817) | `refines.doubt` * | 1,844 runs, 1.8 s |
| A new attempt after a timeout (CockroachDB 10023) | `refines.doubt` | 1,925 runs, 4.8 s |
| Votes for an earlier incarnation accepted (KIP-890) | `refines.ids` | 45 runs, 4.2 s |
| A forgotten attempt retried | `refines.forgetting` * | 45,397 states, 1.4 s |
| Attempts restarted, not withdrawn, on a new map | `refines.new-map` * | 550 states, 1.7 s |
| A decline answered before it is on record | `refines.resend` | 120,029 states, 3.9 s |
| Commit announced despite a decline | `refines.resend` | 12,639 states, 2.5 s |
| The first decline heard is the answer | `refines.conditions` | 13 runs, 3.1 s |
| Results joined in the wrong places | `refines.conditions` | 24 runs, 4.6 s |
| Fingerprints not compared | `refines.ids` | 8 runs, 3.7 s |
| `EXPIRED` despite an outcome on record | `refines.ids` | 16 runs, 6.7 s |
| A half-done flush answered `TRYAGAIN` | `refines.sweeps` | 6 runs, 4.4 s |
| A count skips the last shard | `refines.sweeps` | 3 runs, 4.6 s |
| The tick is not armed again | `progress.transfer` | 326 states, 4.4 s |
| A route stays closed after its leader is found | `progress.bad-advice` * | 706 states, 4.8 s |
| A pause for overload never ends | `progress.bad-advice` * | 674 states, 5.5 s |
| The shards' seal is ignored | **Not reported.** `progress.bad-advice` gives no verdict in 60 s. A unit test covers it | |

\* The first version of the checks did not convict these five, though all of it passed and reached its marks. So this
table shows the checks after they were fitted to it, and is no estimate for bugs that nobody thought of. What was wrong:

- **A wrong effect needs someone to look.** With one transfer and no read after it, refinement cannot see it applied twice.
  The workloads now end in an audit, or use an increment, whose own result tells.
- **Deep search rarely lines up a dozen specific steps**: 10,000 runs reached a forgotten attempt, but never one that
  committed, was retried and was then audited. One increment, searched exhaustively, takes a second.
- **A counter hides a hang.** A state is stuck only if its continuations can be listed. Parked jobs drew a fresh attempt number
  at each try, so two hangs came out as inconclusive. A number is now used up only when it is sent. The ignored seal retries
  for ever under new numbers, and is beyond this method.

## Sizing the searches

Two conflicting transactions on two shards, with no timers or crashes:

| Shards ask each other for votes | Conflicts retried | Messages in flight | States |
|---|---|---|---|
| any number of times | 1 | 2 | over 8 million, unfinished |
| any number of times | 0 | 2 | over 2.4 million, unfinished |
| at most once | 0 | 2 | 304,131 |
| at most once | 0 | 6 | 156,828 |
| never | 0 | 2 | 29,341 |
| never | 0 | 4 | 18,240 |
| never | 1 | 6 | 8,943,438 (`lengthy.retry`, on request) |

The wrong guess was that fewer messages in flight would mean fewer states. An excess is lost in every possible way, so a
tight bound *adds* states. What costs is each further attempt, and the shards' freedom to resolve at any time. So the
exhaustive checks bound that, and the deep ones do not.

Deep refinement first ran with three clients of three open requests each. More than 100,000 model states then explained
one run, and 10 runs took 172 s. With one request a client, 1,000 runs take 4 s. Every write left in doubt stays pending in
the model for good, which is faithful and exponential. The busy workload (15 open requests) is therefore checked by monitors only.

## A small read blamed for large ones

A test of real processes failed once: a pipelined `GET` of 1 MiB was answered "too large". Pipelined reads run as one transaction, which may read 8 MiB. The coordinator added up
the bytes in the order that votes *arrived*, and blamed the read at which they passed the limit. If that was the batch's first, the connection took the failure for that command's own.
It dated from the first version. Lengths now add up in the order of the operations. The checks could not see it, since the limit is a constant far above their values. They still
cannot: a unit test holds it, and the limit should become a setting that they can make tiny.

## What the checks do not cover

- In the shard's model every replica serves, so it tests that wrong advice does no harm, not that a new leader is found. That is
  left to `CoordinatorTest`, the whole-system checks and real clusters.
- The store's model counts versions plainly. It does not have the shards' needless touch of a watch on an absent key that is
  older than the retention time, so watches are checked only while time stands still.
- Stale maps are checked against shards whose slots do not move during the run.
