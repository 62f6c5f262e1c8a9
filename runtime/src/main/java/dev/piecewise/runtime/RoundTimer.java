package dev.piecewise.runtime;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Times a busy loop's rounds. A read, a write or a wake-up costs much the same whatever it carries,
 * so rounds grow longer as more messages come from peers. A quiet loop never waits.
 */
final class RoundTimer {
  private static final long LONGEST_NANOS = 1_000_000;
  private static final long QUIET_PER_SECOND = 3_000;
  private static final long BUSY_PER_SECOND = 20_000;
  private static final long WINDOW_NANOS = 50_000_000;

  /** A node's loops begin their rounds together, and the nodes of one machine do not. */
  private static final long PHASE_NANOS = ThreadLocalRandom.current().nextLong(LONGEST_NANOS);

  private final int loops;
  private long windowStartNanos = System.nanoTime();
  private long nextRoundNanos = windowStartNanos;
  private long messages;
  private long roundNanos;

  /** The node's messages are shared among so many loops. */
  RoundTimer(int loops) {
    this.loops = loops;
  }

  void countMessages(int count) {
    messages += count;
  }

  /** Sleeps outside the event loop's own wait, where no socket and no other thread wakes it. */
  void awaitNextRound() {
    LockSupport.parkNanos(nextRoundNanos - System.nanoTime());
    long now = System.nanoTime();
    if (now - windowStartNanos >= WINDOW_NANOS) {
      double perSecond = loops * 1e9 * messages / (now - windowStartNanos);
      double share = (perSecond - QUIET_PER_SECOND) / (BUSY_PER_SECOND - QUIET_PER_SECOND);
      roundNanos = (long) (LONGEST_NANOS * Math.clamp(share, 0, 1));
      roundNanos = Knobs.round > 0 && share > 0 ? Knobs.round : roundNanos;
      windowStartNanos = now;
      messages = 0;
    }
    nextRoundNanos =
        roundNanos == 0 ? now : now + roundNanos - Math.floorMod(now + PHASE_NANOS, roundNanos);
  }
}
