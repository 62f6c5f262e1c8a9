package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.shard.Shard;

/**
 * How long a vote may take before a queue is to blame. It is told only the first vote of each
 * attempt, which no one slow shard or hot key can delay.
 *
 * <p>A slow disk makes votes late too, but a lower limit would only starve it, since one sync
 * serves any number. So while votes are late it also times probes, which pass the same threads and
 * links but no disk.
 */
final class LatencyTarget {
  /** Longer delays count as this long. A probe that takes longer is taken for lost. */
  static final int LONGEST_MILLIS = 1_000;

  private static final int NONE = -1;

  /** Delays are smoothed in such parts of a millisecond. */
  private static final int PARTS = 8;

  /** A vote passes about so many times as many queues as a probe. */
  private static final int PROBES_IN_A_VOTE = 3;

  /** A disk that adds more than this has a queue of its own. */
  private static final int MOST_DISK_MILLIS = 100;

  private static final int PROBE_GAP_MILLIS = 10;
  private static final int PERIOD_MILLIS = 250;

  private final int slackMillis;

  private int bestParts = NONE;
  private int usualParts;

  private int probedShard = NONE;
  private long probedAtMillis;
  private int probeMillis;

  /** A delay that the lowest limit did not cure, with some to spare. */
  private int incurableMillis;

  private long periodStartMillis;
  private int answers;
  private int answersAtLowLimit;

  /** In any recent period. */
  private int mostAnswers;

  LatencyTarget(int slackMillis) {
    this.slackMillis = slackMillis;
  }

  int usualMillis() {
    return usualParts / PARTS;
  }

  /** A first vote that takes longer than this has waited in a queue. */
  int clusterMillis() {
    int diskMillis = usualMillis() - PROBES_IN_A_VOTE * probeMillis;
    return Math.max(
        incurableMillis,
        Math.clamp(2L * diskMillis, promptMillis(), promptMillis() + MOST_DISK_MILLIS));
  }

  /** The same for one shard, where a vote may wait for keys. It is not to blame for the rest. */
  int shardMillis() {
    return Math.max(3 * clusterMillis() / 2, 2 * usualMillis());
  }

  /** Only a vote that was {@code logged} says how quick the disks can be. */
  void heard(int millis, boolean logged, boolean atLowLimit, long nowMillis) {
    usualParts += millis - usualMillis();
    if (logged && bestParts == NONE) {
      bestParts = PARTS * millis;
    } else if (logged && PARTS * millis < bestParts) {
      bestParts -= bestParts / PARTS - millis;
    }
    incurableMillis = Math.min(incurableMillis, 3 * usualMillis());
    answers++;
    answersAtLowLimit += atLowLimit ? 1 : 0;
    if (Math.abs(nowMillis - periodStartMillis) >= PERIOD_MILLIS) {
      endPeriod();
      periodStartMillis = nowMillis;
    }
  }

  void probeIfLate(int voteMillis, LeaderLocator leaderLocator, long nowMillis, Context context) {
    int gapMillis = probedShard == NONE ? PROBE_GAP_MILLIS : LONGEST_MILLIS;
    if (voteMillis > promptMillis() && Math.abs(nowMillis - probedAtMillis) >= gapMillis) {
      probedShard = leaderLocator.shard();
      probedAtMillis = nowMillis;
      leaderLocator.send(new Shard.Probe(context.self(Shard.CLIENT)), context);
    }
  }

  void heardOf(int shard, Context context) {
    if (shard == probedShard) {
      probedShard = NONE;
      int millis = Math.clamp(context.clockMillis() - probedAtMillis, 0, LONGEST_MILLIS);
      probeMillis = (3 * probeMillis + millis + 2) / 4;
    }
  }

  /** A first vote that takes longer has waited for something. */
  private int promptMillis() {
    return 2 * Math.max(0, bestParts) / PARTS + slackMillis;
  }

  /** Shortening a queue costs no throughput. If it did, the delay is a link's or a neighbour's. */
  private void endPeriod() {
    // Other coordinators keep a queue near the target. To accept that delay would start a race.
    if (2 * answersAtLowLimit > answers
        && 3 * answers < 2 * mostAnswers
        && 2 * usualMillis() > 3 * clusterMillis()) {
      incurableMillis = usualMillis() * 3 / 2;
    }
    mostAnswers = Math.max(answers, mostAnswers - mostAnswers / 32);
    answers = 0;
    answersAtLowLimit = 0;
  }
}
