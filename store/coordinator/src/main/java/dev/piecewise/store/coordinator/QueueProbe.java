package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Trial;
import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.shard.Shard;

/**
 * Tells whether late votes have waited in a queue, or only for disks. A leader answers a probe
 * without a sync or a lock, but behind the same inputs as a prepare, and this thread hears the
 * answer behind the same inputs as a vote. It asks only while votes are late.
 */
final class QueueProbe {
  private static final int NO_SHARD = -1;

  private final long promptMillis;
  private final long periodMillis;
  private int askedShard = NO_SHARD;
  private long askedAtMillis = Long.MIN_VALUE;
  private long noQueueUntilMillis = Long.MIN_VALUE;

  QueueProbe(CoordinatorSettings settings) {
    promptMillis = settings.millisOf(1) * 2 / 3;
    periodMillis = settings.millisOf(2);
  }

  /** Whether the latest probe was answered promptly. If the next is due, it goes to this voter. */
  boolean findsNoQueue(LeaderLocator lateVoter, Context context) {
    long nowMillis = context.elapsedMillis();
    if (nowMillis - periodMillis >= askedAtMillis) {
      if (askedShard != NO_SHARD) {
        noQueueUntilMillis = Long.MIN_VALUE;
      }
      askedShard = lateVoter.shard();
      askedAtMillis = nowMillis;
      context.mark("probed a late voter");
      lateVoter.send(new Shard.Probe(context.self(Shard.CLIENT)), context);
    }
    return nowMillis < noQueueUntilMillis;
  }

  void hear(Shard.Leader hint, Context context) {
    if (hint.shard() == askedShard) {
      askedShard = NO_SHARD;
      long nowMillis = context.elapsedMillis();
      boolean isPrompt = nowMillis - askedAtMillis <= Trial.PROBE.get() && hint.leader() == hint.node();
      noQueueUntilMillis = isPrompt ? nowMillis + 5 * periodMillis : Long.MIN_VALUE;
    }
  }
}
