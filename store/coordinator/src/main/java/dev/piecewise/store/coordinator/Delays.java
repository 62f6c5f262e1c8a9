package dev.piecewise.store.coordinator;

/**
 * How long the cluster takes to answer, and whether a queue is to blame. It is told only the first
 * answer of each round, which no one slow shard or hot key can delay.
 *
 * <p>A slow disk makes votes late too, but a narrower window would only starve it, since one sync
 * serves any number. A {@link Sounding} tells the two apart.
 */
final class Delays {
  private static final int UNKNOWN = -1;

  /** Delays are smoothed in such parts of a millisecond. */
  private static final int PARTS = 8;

  /** A vote passes about so many times as many queues as a probe. */
  private static final int PROBES_IN_A_VOTE = 3;

  /** A disk that adds more than this has a queue of its own. */
  private static final int EXCUSED_MILLIS = 100;

  private static final int PERIOD_MILLIS = 250;

  final Sounding sounding = new Sounding();

  private final Settings.Door door;
  private int bestParts = UNKNOWN;
  private int usualParts;

  /** A delay that the narrowest window did not cure, with some to spare. */
  private int incurableMillis;

  private long periodStartMillis;
  private int answers;
  private int narrowAnswers;

  /** In any recent period. */
  private int mostAnswers;

  Delays(Settings.Door door) {
    this.door = door;
  }

  int usualMillis() {
    return usualParts / PARTS;
  }

  /** A first answer that takes longer has waited for something. */
  int promptMillis() {
    return 2 * Math.max(0, bestParts) / PARTS + door.slackMillis();
  }

  /** And one that takes longer than this has waited in a queue. */
  int targetMillis() {
    int diskMillis = usualMillis() - PROBES_IN_A_VOTE * sounding.millis();
    return Math.max(
        incurableMillis,
        Math.clamp(2L * diskMillis, promptMillis(), promptMillis() + EXCUSED_MILLIS));
  }

  /** The same for one shard, where an answer may wait for keys. It is not to blame for the rest. */
  int shardTargetMillis() {
    return Math.max(3 * targetMillis() / 2, 2 * usualMillis());
  }

  /**
   * @param logged whether the answer waited for a disk. Others say nothing of how quick that can be
   */
  void heard(int millis, boolean logged, boolean narrow, long nowMillis) {
    usualParts += millis - usualMillis();
    if (logged && bestParts == UNKNOWN) {
      bestParts = PARTS * millis;
    } else if (logged && PARTS * millis < bestParts) {
      bestParts -= bestParts / PARTS - millis;
    }
    incurableMillis = Math.min(incurableMillis, 3 * usualMillis());
    answers++;
    narrowAnswers += narrow ? 1 : 0;
    if (Math.abs(nowMillis - periodStartMillis) >= PERIOD_MILLIS) {
      endPeriod();
      periodStartMillis = nowMillis;
    }
  }

  /**
   * Cutting into a queue costs no throughput. If it did, the delay is a link's or a neighbour's.
   */
  private void endPeriod() {
    // Other coordinators keep a queue near the target. To put up with that would start a race.
    if (2 * narrowAnswers > answers
        && 3 * answers < 2 * mostAnswers
        && 2 * usualMillis() > 3 * targetMillis()) {
      incurableMillis = usualMillis() * 3 / 2;
    }
    mostAnswers = Math.max(answers, mostAnswers - mostAnswers / 32);
    answers = 0;
    narrowAnswers = 0;
  }
}
