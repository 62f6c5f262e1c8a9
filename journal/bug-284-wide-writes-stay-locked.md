# B284 and B338: wide transactions keep their keys for seconds or minutes

**Open, and no fix has been tried.** Independent tests found both at 305d4910, on 256 shards.

| Bug | How it shows |
|---|---|
| B284 | With no fault, ten seconds of wide `MSET`s leave keys locked for over a minute |
| B338 | A coordinator is killed after ten `TXN`s of 900 payees each. A read of the payer then takes 3.6 to 8.5 s, where 200 ms is promised. Once, eight clients with 100 payees each blocked it for 31 s with no fault |

**Cause, by reading.** `PreparedTransactions.askInTurn` lets a shard ask about one wide attempt at a time. Each shard must hear from all its peers, since none passes a decision on.

**Tests.** `known-issues/B284` and `known-issues/B338`, which are expected to fail.
