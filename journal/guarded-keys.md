# Guarded keys

## The problem

Client libraries resend plain writes. Seven open bugs (B261, B253, B372, B486, B355, B489, B380) and B483 were each one way to get there: a crash, a stop, an eviction, a slow network, a starved node. Four of the seven scripts show the same on Redis 7.0.
Each earlier fix guessed at a library's timer, and left a remainder. No rule for a user could keep such writes off a ledger either (B513): a `TXN`'s `ADD` needs `+incrby`, which also allows `INCRBY`.

## Why no guess can end it

A node decides to run a write before it knows whether the reply will be read. A resent `INCR` has the same bytes as a second one, on a connection that looks like any new one.
So two runs, one with a resend and one with two calls, give the node the same input, and it must treat them alike. It can run both, or refuse both. A guard refuses both, for the keys that an operator names.
Other keys have Redis's guarantees. `GuardedResendsTest` asserts both halves with default Lettuce and Redisson.

## Options

| Question | Chosen | Not taken |
|---|---|---|
| Where the rule lives | A list beside the users, in `UserList`. It gets their fences, their spreading, their place in the witness and their recall after `recover` | A rule of each user: the default user and the operator would escape it, and a new user could forget it. A hidden user that holds the patterns: no new field, but a second meaning for every rule |
| Who enforces it | `ClientAccess`, as a request is parsed | The shards: exact even for a paused node, but every shard would store the list, and every prepare would be matched against it |
| Writes that were let in before | A new guard counts as a revocation, for connections with plain writes waiting. Those with only `TXN`s and reads lose nothing | Keeping each waiting request's keys, to refuse only those that match |
| When `guard add` ends | Each node has shown the list's epoch, and [nothing else counts](bug-2077-refused-is-not-stopped.md). Then 2.25 s pass, since a write that had reached a coordinator is withdrawn after 1.5 s | Waiting until each connection is idle: a client that does not read would hold that up for ever. Exiting with 0 beside a silent node, as `acl` does: it may be paused, and wake with the old list |
| A restored cluster | The founders' disks and the directory's table begin one epoch later, with the guards. A node without a topology knows no guards, and refuses plain writes | A first change after the start, which leaves a gap. The founding epoch itself: `recover` recalls users only if they are later than the directory's |

An earlier attempt let an empty coordinator of a restored cluster run plain writes for its first 0.1 s. Now no topology lacks the guards, and a node that has none refuses plain writes, the operator's too.
`GuardTest` sends writes to such a coordinator from before its start. It still passed, in one run, with the test for a missing topology taken out, so it does not prove that this test is needed.

## Cost

A `TXN` or a read pays a few type tests. A plain write is also matched against each pattern, on the connection's thread, and nothing is sent or stored. Hence the limit of 64 patterns.

Nanoseconds in `ClientAccess.screen` for a request on an idle connection: the best of ten loops, in one run on a busy machine. No cluster was timed.

| | Before | No guard | 1 guard | 64 guards |
|---|---|---|---|---|
| `TXN` | 45 | 66 | 73 | 74 |
| `SET` | 45 | 72 | 78 | 254 |

The first version took 650 ns for a `SET` with no guard. To note a plain write, it compared the user's rights with the table again, command by command, though the table had not changed.

## A refused TXN

B250's fix told libraries `-INDOUBT` and bare sockets `-TRYAGAIN`, so a proxy's resend of a committed `TXN` could still hear that it had no effect. Now every refused `TXN` is in doubt. Inside a node the two stay apart, and the checks still prove that a refused copy does nothing.
The benchmark counts either as a refusal, and its audit looks the transfer up. The history checker reports a `TXN` that gets `-TRYAGAIN`.

## The guesses

`ClientLibrary` now holds them all, with what were `ClientTimer`, `TimedPipeline` and `PipelineCut`. They stay because without them a default Redisson or redis-py would run slow pipelines twice that Redis answers in time (B247, B249). They get no more cases.

## Checks

`placement.users.guards` sends copies of a removal after a later addition. `bugs/placement/late-removal-ends-a-guard.patch` takes the fence away.
