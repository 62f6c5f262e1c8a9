package dev.piecewise.runtime.net;

import java.util.concurrent.locks.LockSupport;

/**
 * The beat of the network's thread. A write or a wake-up costs much the same whatever it carries,
 * so the beat grows longer as more messages come. A quiet thread never waits.
 */
public final class Pace {

  private static final long QUIET_PER_SECOND = 3_000;
  private static final long BUSY_PER_SECOND = 20_000;
  private static final long WINDOW_NANOS = 50_000_000;

  private long windowStartNanos = System.nanoTime();
  private long beatStartNanos = windowStartNanos;
  private long messages;
  private volatile long periodNanos;
  private final long longestNanos;

  public Pace(long longestNanos) {
    this.longestNanos = longestNanos;
  }

  public void heard(int count) {
    messages += count;
  }

  public long periodNanos() {
    return periodNanos;
  }

  /** Sleeps outside the event loop's own wait, where neither a socket nor a task wakes it. */
  public void awaitNextBeat(Runnable whenWoken) {
    long now = System.nanoTime();
    if (now - windowStartNanos >= WINDOW_NANOS) {
      double perSecond = messages * 1e9 / (now - windowStartNanos);
      double share = (perSecond - QUIET_PER_SECOND) / (BUSY_PER_SECOND - QUIET_PER_SECOND);
      periodNanos = (long) (longestNanos * Math.clamp(share, 0, 1));
      windowStartNanos = now;
      messages = 0;
    }
    beatStartNanos = Math.max(now, beatStartNanos + periodNanos);
    for (; beatStartNanos - now > 0; now = System.nanoTime()) {
      LockSupport.parkNanos(beatStartNanos - now);
      whenWoken.run();
    }
  }
}
