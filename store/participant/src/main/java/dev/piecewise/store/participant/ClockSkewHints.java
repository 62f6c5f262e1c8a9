package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.TransactionAge;
import java.util.HashSet;
import java.util.Set;

/**
 * Tells a coordinator whose clock lags how late it is. Else its newcomers would pass the waiters
 * from any other, without end. Ages matter only on keys that someone else holds or waits for.
 */
final class ClockSkewHints {
  private final LockManager lockManager;
  private long latestBirthMillis = Long.MIN_VALUE;

  /** Who has been told of a birth since this one. In a backlog, every prepare is old. */
  private final Set<Ref<Shard.Reply>> toldOfBirth = new HashSet<>();

  private long toldBirthMillis = Long.MIN_VALUE;

  ClockSkewHints(LockManager lockManager) {
    this.lockManager = lockManager;
  }

  void compareBirth(PendingRequest pendingRequest, Context context) {
    if (pendingRequest.spansShards()) {
      long born = pendingRequest.rank.age().bornMillis();
      latestBirthMillis = Math.max(latestBirthMillis, born);
      if (latestBirthMillis > toldBirthMillis + TransactionAge.TOLERANCE_MILLIS) {
        toldBirthMillis = latestBirthMillis;
        toldOfBirth.clear();
      }
      if (latestBirthMillis - born > TransactionAge.TOLERANCE_MILLIS
          && pendingRequest.rows().stream().anyMatch(lockManager::isInUse)
          && toldOfBirth.add(pendingRequest.client)) {
        context.send(pendingRequest.client, new Shard.ClockHint(latestBirthMillis));
      }
    }
  }
}
