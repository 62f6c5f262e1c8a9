package dev.piecewise.runtime.net;

import java.time.Duration;

/**
 * How long a thread lets work gather. Each batch has a high fixed cost, in system calls and in
 * caches that went cold, so the period grows with the load. A quiet thread never waits.
 */
public final class Pace {
  private static final long WINDOW_NANOS = 50_000_000;

  private final long quietPerSecond;
  private final long busyPerSecond;
  private final long longestNanos;

  private long windowStartNanos = System.nanoTime();
  private long load;
  private long periodNanos;

  /** The period rises from nothing at the quiet load to the longest at the busy one. */
  public Pace(long quietPerSecond, long busyPerSecond, Duration longest) {
    this.quietPerSecond = quietPerSecond;
    this.busyPerSecond = busyPerSecond;
    this.longestNanos = longest.toNanos();
  }

  /** Notes some load, in any unit. */
  public void add(long amount, long nowNanos) {
    load += amount;
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      double perSecond = load * 1e9 / elapsedNanos;
      double share = (perSecond - quietPerSecond) / (busyPerSecond - quietPerSecond);
      periodNanos = (long) (longestNanos * Math.clamp(share, 0, 1));
      windowStartNanos = nowNanos;
      load = 0;
    }
  }

  public long periodNanos() {
    return periodNanos;
  }
}
