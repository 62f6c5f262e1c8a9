package dev.piecewise.runtime.net;

/**
 * For how many ticks one peer may leave a ping unanswered. A peer that has lately been late, but
 * did answer, is given twice as long, so a crowded machine does not hold one election after
 * another. Prompt peers earn the least again.
 */
final class FailureDetectorTimeout {
  /** Unless the least is more. An answer that is later than twice this shows an outage instead. */
  private static final int MOST_TICKS = 12;

  /** It falls by one tick in so many. */
  private static final int TICKS_TO_FALL = 120;

  private final int leastTicks;

  /** Nothing is known of a new peer, and it may have just started. */
  private int ticks = MOST_TICKS;

  private int calmTicks;

  FailureDetectorTimeout(int leastTicks) {
    this.leastTicks = leastTicks;
  }

  boolean isExceededBy(int unansweredTicks) {
    return unansweredTicks > Math.max(leastTicks, ticks);
  }

  /** An answer came before so many ticks had passed. */
  void answeredWithin(int waitedTicks) {
    if (waitedTicks <= 2 * MOST_TICKS && 2 * waitedTicks >= ticks) {
      ticks = Math.min(2 * waitedTicks, MOST_TICKS);
      calmTicks = 0;
    }
  }

  void tick() {
    if (++calmTicks == TICKS_TO_FALL) {
      calmTicks = 0;
      ticks = Math.max(0, ticks - 1);
    }
  }
}
