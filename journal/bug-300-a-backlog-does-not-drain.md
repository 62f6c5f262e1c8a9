# B300: Requests go unanswered, and a backlog can feed itself

**State: open.** [The long runs](long-runs.md) had 990 requests with no answer in 15 s, at 40,000 a second. One cause is fixed.

**The cause that is known** was found by [a simulation](plan-runs-the-nodes-protocol.md). On 256 shards, each leader asked for another shard's recovery point as it first met that shard. So the questions went on for seconds, and each held a vote back. `BacklogTest` had been given instant fetchers to avoid that.

With a node's real fetchers, all three of its cases failed:

| Case | Was | Limit |
|---|---|---|
| Every thread stands still for 300 ms | A wait of 1,524 ms | 1,000 |
| Clients offer far too much | 8,538 answers a second | At least 9,600 |
| The hottest leader is killed | 284 refusals | None |

**Fix.** On 64 shards or more, a leader that has asked twice asks about all the others, in one request for each node's shards. The fetcher merges those of its node's leaders. A shard that is out holds up only its own node's request, and the other shards of that node are then asked about as before.

**Cost.** A leader may ask about shards that it would never have met.

**Test.** `BacklogTest`, `HotAccountsTest` and `ReplyTimeTest` now have real fetchers, and unchanged limits.

**Two loops keep a stall going, and both are open.** Late votes narrow the admission windows, and clients' copies take the places of new work. [Credit](credit.md) and [several cures for copies](copies.md) were built, and lost.

**What feeds the copies has since been measured on three nodes:** the door lets in over 100 ms of work from clients that resend after 100 ms. [A budget of a rate times a time](shed-budget.md) cured that there, and lost on twelve nodes, so it is not in the product.
