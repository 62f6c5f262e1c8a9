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
pause, fresh `TXN`s are refused with the stale ones.

**Outside the promise.** What counts is when a request reaches a node. A node cannot see a delay before that, nor a pause that none of its clocks shows. `UNTIL` covers those.

**Review.** An independent review broke the fix. Only a *new* attempt was tested for its age. A node whose clock was 100 s ahead lost a prepare with the shard's leader, was
paused until the id was forgotten, and sent the prepare to the next leader. On real processes the transfer was applied twice, and once in each of two runs after the change. Now an attempt that is too old is withdrawn, and never
sent again (`Jobs.callsToRepeat`; `CoordinatorTest.aTransactionThatHasWaitedForTooLongIsWithdrawnAndNotSentAgain`). The seal also took up to 12.5 s, so a short retention time
forgot an id before it. Below 11 s the forgetting period now shrinks with that time (`ParticipantTest.anIdIsNotForgottenBeforeTheStampsOfItsTimeAreSealed`). Votes then go sooner, which
may cost an `-INDOUBT`. Input that the door keeps unparsed now has a test of its age, in `ClientSocketTest`. The review saw each of these tests fail without its fix, and also
four cases of `InputAgeTest`, the first test in `CoordinatorTest` and the longer keeping time in `ParticipantTest`, which nobody had tried.

A second review read the withdrawal and the shorter forgetting period, and found no wrong answer and no hang. A withdrawal is the one that patience already used: `-TRYAGAIN` still needs a refusal
from a shard, a forgotten attempt gives `-INDOUBT`, and the job's ticks still end it. It wrote the case for the second part, below.
It also paused one, two and all of four nodes for 4.5 to 14 s under load, with retention times of 4 and 16 s. Of 308,000 transactions that were each sent once, every one was answered, none of the
7,568 that got `-TRYAGAIN` was applied, and each that got `COMMITTED` was applied once. It did not count how many of them were withdrawn.

## A prepare that had already left the coordinator

**How it showed.** A node whose clock was 100 s ahead was paused while a prepare waited in it for a connection. It sent the prepare on waking, when the id had been forgotten, and the transfer was applied twice.

**Cause.** Only the shards' seal on old stamps stopped such a prepare. The seal follows the stamps that a shard has seen, so it misses those of a clock that is ahead, and frequent elections hold it back.

**Fix.** The shard judges the age of a claim in its own logical time, which covers every queue between the coordinator and the vote: the outbox, a dial, both kernels, the network, and the shard's own node.
A prepare that claims an id is sent as `Shard.Dated`, with the generation that this shard last told the coordinator of. A shard that has begun to forget ids refuses it in any other generation, and says which one it is in
(`Shard.Aged`). The coordinator then tries again, unless the `TXN` is stale.

That is enough. A generation is told only once it is durable, so it had begun before the prepare was sent. An id becomes old enough to forget only as a generation begins. So an id that is missing at the vote was already
that old when the prepare was sent. Then the `TXN` was not yet stale, so it had reached its node after the retention time.

The coordinator also measured staleness by the wall clock, so a clock that was set back during the pause would have let it try again. It now uses elapsed time (`Context.elapsedMillis`), as the door does.

**Tests.** `ParticipantTest.aClaimThatWasHeldUpUntilItsIdWasForgottenIsRefused`, `CoordinatorTest.aClaimNamesTheGenerationThatItsOwnShardLastToldOf` and `aClockThatIsSetBackDoesNotMakeATransactionYounger` each fail
without their part of the fix. The two older tests of staleness in `CoordinatorTest` now look for a dated prepare, and those in `InputAgeTest` and `ClientSocketTest` compare with elapsed time. They demand the same.
The test of `Uptime` moved with it to `runtime`. The script that had shown the bug in two runs of three applied the transfer once in three of three.

**Cost.** Two new messages, and a few bytes for each `TXN`. Once a shard is older than 1.5 times the retention time, it refuses the first claims of each coordinator in each generation, which by default lasts 15 minutes.
Those take a look at the id and a second attempt, so about three times as long. A `TXN` that has become stale by then gets `-TRYAGAIN`.

**Rejected.** Dropping old frames in the network would miss the shard's own queues, and could starve a slow link. Using only stamps that the id's shard has seen would cost a logged write every few seconds for each coordinator and shard.

**Review.** An independent review sent 62,576 transactions to four nodes with a retention time of 4 s, one of them with its clock 100 s ahead. It paused each node for 12 to 16 s, among cuts, kills and six splits, and sent copies
of 137 that stalled to the other nodes. None was applied twice or by half, and none that only got `-TRYAGAIN` was applied. With a generation of 1.6 s and no faults, none was refused, and the slowest took 0.11 s.
`conform` explains a recording with many generations, a split and a restart. The script applied the transfer once in both runs that reached their state. `recover` was only reasoned about.

It found one flaw by reading. When the wall clock is set, `Uptime` compares its clocks, and a pause between those readings was taken off the elapsed time. They are now read again
(`UptimeTest.aPauseCountsEvenIfItComesWhileTheClocksAreCompared`, which fails without that). It also added two checks that send dated prepares. `participant.refines-shard.held-up-copy` is violated if the shard ignores
the generation. `coordinator.refines.stale-resend` lets a resend go stale at any step, through a split.
