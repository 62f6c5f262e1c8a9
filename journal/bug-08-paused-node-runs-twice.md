# A node that woke from a long pause applied a `TXN` again

**How it showed.** A client sent a transfer to a paused node, gave up, and had it committed through another. The node woke after the id had been
forgotten, read the old request from its socket, and ran it.

**Cause.** Nothing bounded the age of a request: not in the accept queue, a socket's buffer, a `Connection` or the coordinator, which counts ticks.

**Fix.** The door's `InputAge` knows for each socket, and for the listener, a time before which all input has been read. From that it tells each `TXN` when
it will have waited for too long (`RunOnce.staleAtMillis`): after a quarter of the retention time, and at least 4 s. From then on the coordinator begins no
attempt for it, and answers `-TRYAGAIN`, which is true of that copy. That one test covers every queue of the node, and a socket that went unread without
any pause. Shards keep ids for that much longer than the retention time, so a resend that arrives at its very end is safe too.

The age of a socket's input is elapsed time (`Uptime`), which counts a suspended machine and ignores a wall clock that is set. No connection is closed.
Restarting the node after a pause was rejected: it would break connections, and a restarted replica counts for nothing until it has caught up.

**Tests.** `InputAgeTest`, and `CoordinatorTest.aTransactionThatHasWaitedForTooLongBeginsNoAttempt`, which fails without the coordinator's test of the age.
The checker has no pauses of a measured length, so it could not have found this. `ParticipantTest.anIdIsKeptForTheRetentionTimeAndThenItsDeadlineExpires` now demands the id
after the longer time, and its end a quarter of the retention time after that, as before.

**Cost.** Ids and the traces of deleted keys are kept for 1.25 to 1.5 times the retention time, and not 1 to 1.25 times. For about 0.2 s after a long
pause, fresh `TXN`s are refused with the stale ones. Once a `TXN` has been read, its age is measured by the wall clock, the only one that a machine has. So
if that clock jumps ahead by more than the limit, those that are waiting at that moment get `-TRYAGAIN`.

**What remains.** A node cannot see a delay on the client's machine or in the network, nor a pause that none of its clocks shows. `UNTIL` covers those.
A prepare that had left the coordinator, but not yet its node, is stopped only by the shards' seal on old stamps. The seal follows the stamps that the shard has
seen. So it misses a prepare whose node's clock was ahead by more than the length of the pause, or by any amount if nobody writes meanwhile. With a retention time under 25 s,
elections that recur every few seconds can also hold the seal back. `known-issues/run B8` shows the first: the prepare waits for a connection when its node is paused, and the transfer is applied twice.
With the argument `control` the clock is right, and it is applied once. The second was found by reading, and has no script. The fix left to try is to give a prepare its `staleAtMillis`
as elapsed time, and have the network drop a frame that has waited for longer.

**Review.** An independent review broke the fix. Only a *new* attempt was tested for its age. A node whose clock was 100 s ahead lost a prepare with the shard's leader, was
paused until the id was forgotten, and sent the prepare to the next leader. On real processes the transfer was applied twice, and once in each of two runs after the change. Now an attempt that is too old is withdrawn, and never
sent again (`Jobs.callsToRepeat`; `CoordinatorTest.aTransactionThatHasWaitedForTooLongIsWithdrawnAndNotSentAgain`). The seal also took up to 12.5 s, so a short retention time
forgot an id before it. Below 11 s the forgetting period now shrinks with that time (`ParticipantTest.anIdIsNotForgottenBeforeTheStampsOfItsTimeAreSealed`). Votes then go sooner, which
may cost an `-INDOUBT`. Input that the door keeps unparsed now has a test of its age, in `ClientSocketTest`. The review saw each of these tests fail without its fix, and also
four cases of `InputAgeTest`, the first test in `CoordinatorTest` and the longer keeping time in `ParticipantTest`, which nobody had tried.

A second review read the withdrawal and the shorter forgetting period, and found no wrong answer and no hang. A withdrawal is the one that patience already used: `-TRYAGAIN` still needs a refusal
from a shard, a forgotten attempt gives `-INDOUBT`, and the job's ticks still end it. It wrote the case for what remains.
It also paused one, two and all of four nodes for 4.5 to 14 s under load, with retention times of 4 and 16 s. Of 308,000 transactions that were each sent once, every one was answered, none of the
7,568 that got `-TRYAGAIN` was applied, and each that got `COMMITTED` was applied once. It did not count how many of them were withdrawn.

The script of what remains depends on a race: it showed the bug in two runs of three.
