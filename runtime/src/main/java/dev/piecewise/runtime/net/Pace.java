package dev.piecewise.runtime.net;

import java.util.concurrent.locks.LockSupport;

/**
 * The beat of the network's thread. A write or a wake-up costs much the same whatever it carries,
 * so the beat grows longer as more messages come. A quiet thread never waits.
 */
final class Pace {
  private static final long LONGEST_NANOS = 1_000_000;
  private static final long QUIET_PER_SECOND = 3_000;
  private static final long BUSY_PER_SECOND = 20_000;
  private static final long WINDOW_NANOS = 50_000_000;

  private long windowStartNanos = System.nanoTime();
  private long beatStartNanos = windowStartNanos;
  private long messages;
  private long periodNanos;

  void heard() {
    messages++;
  }

  /** Sleeps outside the event loop's own wait, where neither a socket nor a task wakes it. */
  void awaitNextBeat() {
    long now = System.nanoTime();
    if (now - windowStartNanos >= WINDOW_NANOS) {
      double perSecond = messages * 1e9 / (now - windowStartNanos);
      double share = (perSecond - QUIET_PER_SECOND) / (BUSY_PER_SECOND - QUIET_PER_SECOND);
      periodNanos = (long) (LONGEST_NANOS * Math.clamp(share, 0, 1));
      windowStartNanos = now;
      messages = 0;
    }
    long restNanos = Math.max(0, beatStartNanos + periodNanos - now);
    LockSupport.parkNanos(restNanos);
    beatStartNanos = now + restNanos;
  }
}
