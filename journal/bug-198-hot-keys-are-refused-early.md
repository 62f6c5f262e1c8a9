# B198. Writes to hot keys are refused after half a second, though the work moves

**State: fixed,** by the retry below, once [the time limit](request-deadlines.md) had come down to 2 s. An independent test of the clients' side found it.

**How it shows.** With 200 clients that each write five of twenty keys, many get `-TRYAGAIN` after about 0.5 s. [wire.md](../docs/wire.md#under-overload) allows a refusal only once a queue has not moved for 4 s. Each refusal is true, and has no effect.

**Cause.** A shard refuses a request that has [waited 500 ms for its keys](hot-keys.md), and the coordinator passes that on at once.

**The fix left to try.** The coordinator could try such a request again until its own patience ends. That would only raise the number of clients that it takes, and would make [B194](bug-194-clients-time-out-and-resend.md) likelier, which is worse. It was not tried.

**Test.** `DeadlinesTest.aWriteThatAShardTurnsOutOfAHotKeysQueueIsTriedAgain`. The script of 200 clients, with its 4 s changed to the new 1.4 s in a queue, had no early refusal among 3,940 commits.
