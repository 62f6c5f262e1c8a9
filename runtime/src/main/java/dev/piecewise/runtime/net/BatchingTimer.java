package dev.piecewise.runtime.net;

import java.util.concurrent.locks.LockSupport;

/**
 * Times a busy node's rounds. A read, a write or a wake-up costs much the same whatever it carries,
 * so rounds grow longer as more messages come. A quiet node never waits.
 */
final class BatchingTimer {
  private static final long LONGEST_NANOS = 1_000_000;
  private static final long QUIET_PER_SECOND = 3_000;
  private static final long BUSY_PER_SECOND = 20_000;
  private static final long WINDOW_NANOS = 50_000_000;

  private long windowStartNanos = System.nanoTime();
  private long roundStartNanos = windowStartNanos;
  private long messages;
  private volatile long roundNanos;

  /** Null unless it is waiting for the next round. */
  private volatile Thread sleeper;

  void countMessage() {
    messages++;
  }

  /** Any thread may ask. */
  long roundNanos() {
    return roundNanos;
  }

  /** Has a thread that is waiting for the next round run its task. Any thread may. */
  void wake() {
    LockSupport.unpark(sleeper);
  }

  /**
   * Sleeps outside the event loop's own wait, where no socket wakes it. The task runs first, and
   * again at each {@link #wake}.
   */
  void awaitNextRound(Runnable task) {
    sleeper = Thread.currentThread();
    task.run();
    long now = System.nanoTime();
    if (now - windowStartNanos >= WINDOW_NANOS) {
      double perSecond = messages * 1e9 / (now - windowStartNanos);
      double share = (perSecond - QUIET_PER_SECOND) / (BUSY_PER_SECOND - QUIET_PER_SECOND);
      roundNanos = (long) (LONGEST_NANOS * Math.clamp(share, 0, 1));
      windowStartNanos = now;
      messages = 0;
    }
    roundStartNanos += Math.max(roundNanos, now - roundStartNanos);
    for (; roundStartNanos - now > 0; now = System.nanoTime()) {
      LockSupport.parkNanos(roundStartNanos - now);
      task.run();
    }
    sleeper = null;
  }
}
