package dev.piecewise.store.replication;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.log.Log;

/** What one replica may use of the budgets that all the replicas of its node share. */
final class LogBudget {
  /** A follower that is presumed dead is owed one part in so many of a replica's even share. */
  private static final int SILENT_DIVISOR = 4;

  /** While the node keeps too much, a replica beyond its share gives up one part in so many. */
  private static final int CUT_DIVISOR = 8;

  private final ReplicationSettings settings;
  private final StoredLog log;
  private long keptShareBytes = Long.MAX_VALUE;
  private long replayShareBytes = Long.MAX_VALUE;

  LogBudget(ReplicationSettings settings, StoredLog log) {
    this.settings = settings;
    this.log = log;
  }

  /** Splits and moves change the number of replicas on the node. */
  void refresh(Context context) {
    keptShareBytes = context.evenShareOf(Replication.KEPT_LOG);
    replayShareBytes = context.evenShareOf(Replication.REPLAY_MEMORY);
  }

  /** The limit on the commands that wait for the client, and on a follower's entries in memory. */
  long backlogBytes() {
    return Math.min(settings.batching().backlogBytes(), Math.max(Log.PACE_BYTES, replayShareBytes));
  }

  long bytesForSilent() {
    return Math.min(settings.retention().bytesForSilent(), keptShareBytes / SILENT_DIVISOR);
  }

  /**
   * Returns the index after which entries are kept, given the one after which followers want them.
   * A busy log may use what the node's other logs leave, since a copy is in vain unless all that is
   * written meanwhile is kept. When nothing is left, the logs that have borrowed give way.
   */
  long keepAfter(long wanted, Context context) {
    long bytes = log.sizes().between(wanted, log.commitIndex());
    context.nowHolds(Replication.KEPT_LOG, bytes);
    if (bytes <= keptShareBytes || context.tryToReserve(Replication.KEPT_LOG, 0)) {
      return wanted;
    }
    long allowed = Math.max(keptShareBytes, bytes - bytes / CUT_DIVISOR);
    return log.sizes().startOfLast(allowed, wanted, log.commitIndex());
  }
}
