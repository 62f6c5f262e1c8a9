package dev.piecewise.runtime.net;

/**
 * For how many ticks one peer may leave a ping unanswered. A peer that has lately been late, but
 * did answer, is given twice as long, so a crowded machine does not hold one election after
 * another. Prompt peers earn the least again.
 */
final class FailureDetectorTimeout {
  /** It falls by one tick in so many. */
  private static final int TICKS_TO_FALL = 120;

  /** Nothing is known of a new peer, and it may have just started. */
  private int ticks;

  private int calmTicks;

  FailureDetectorTimeout(LinkTimings timings) {
    ticks = timings.mostSuspicionTicks();
  }

  boolean isExceededBy(int unansweredTicks, LinkTimings timings) {
    return unansweredTicks > Math.max(timings.leastSuspicionTicks(), ticks);
  }

  /** An answer came before so many ticks had passed. One that is far too late shows an outage. */
  void answeredWithin(int waitedTicks, LinkTimings timings) {
    int mostTicks = timings.mostSuspicionTicks();
    if (waitedTicks <= 2 * mostTicks && 2 * waitedTicks >= ticks) {
      ticks = Math.min(2 * waitedTicks, mostTicks);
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
