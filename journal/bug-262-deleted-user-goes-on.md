# B262: a deleted user still read and wrote 45 s later

**Found by** an independent test. A user pipelined large reads and a write, and read no replies until long after `DELUSER`. The write then overwrote a later one.

**Cause.** Rights were judged only as a request was parsed, and a request can wait for as long as its client likes.

**Fix.** `RightsInUse` keeps the rights on which a connection's unanswered and queued requests rely, and counts each change of users that takes any away. That count is tested before every input to the connection. When it has risen, all calls that have not begun expire, as after a pause, and the coordinator refuses those in its queues. What the socket carries out itself is refused in its turn.

A `MULTI` whose user lost rights used to be closed. A client that reconnects would send its other half as single commands, so its `EXEC` now aborts instead. For the same reason an ended login is not closed, as it is in Redis.

**Cost.** A user who loses some rights gets `-REFUSED` for all that it has waiting, even what it may still do. A request that has already begun at a shard runs to its end.

**Tests.** `RandomPipelinesTest.aDeletedUsersWaitingCallsDoNotRun`, and the random pipelines, which delete a user at any step.
