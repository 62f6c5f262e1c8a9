package dev.piecewise.runtime;

/**
 * How long a lane lets arrivals gather. A turn has a high fixed cost, in system calls and in caches
 * that went cold, so a busy lane takes fewer and fuller turns. A quiet one never waits.
 */
final class Pace {
  private static final long LONGEST_NANOS = 1_000_000;
  private static final long QUIET_PER_SECOND = 8_000;
  private static final long BUSY_PER_SECOND = 32_000;
  private static final long WINDOW_NANOS = 50_000_000;

  private long windowStartNanos = System.nanoTime();
  private long arrivals;
  private long periodNanos;

  /** Notes a turn, and says how long from now the next should wait; 0 or less for not at all. */
  long restAfter(long startNanos, int arrived) {
    arrivals += arrived;
    long now = System.nanoTime();
    if (now - windowStartNanos >= WINDOW_NANOS) {
      long perSecond = arrivals * 1_000_000_000 / (now - windowStartNanos);
      long period =
          LONGEST_NANOS * (perSecond - QUIET_PER_SECOND) / (BUSY_PER_SECOND - QUIET_PER_SECOND);
      periodNanos = Math.clamp(period, 0, LONGEST_NANOS);
      windowStartNanos = now;
      arrivals = 0;
    }
    return arrived == 0 ? 0 : startNanos + periodNanos - now;
  }
}
