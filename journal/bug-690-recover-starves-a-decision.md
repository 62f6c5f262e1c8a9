# B690: `recover` could keep an attempt from being decided, and so never end

**Found** by `participant.recovery.orphans`, once [the checks ran a node's configuration](one-configuration.md).

**Cause.** Each round of a reconciliation made a leader drop the answers about recovery points that were on their way. A leader that holds an attempt needs such an answer before it may act on a peer's vote, and rounds go on until that attempt is decided.
So if rounds came faster than the answer, neither ever ended. No data was lost. The same had been found for splits, and cured for splits alone.

**Fix.** A leader drops those answers in the first round, and in any round after which it needs no other. In between they still count. So no answer from before the forced restarts is used once the reconciliation has begun, or after it has ended.

| Option | Verdict |
|---|---|
| Drop them only in the first round | A shard may be forced between two rounds |
| Slow the rounds down | Any pace loses to a slower link |

The trace is `recover-starves-a-decision`.
