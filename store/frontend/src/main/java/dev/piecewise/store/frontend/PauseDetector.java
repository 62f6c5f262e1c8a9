package dev.piecewise.store.frontend;

import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Notices that a node, or one of its event loops, has not run for so long that clients may have
 * given up on it and written through another. Each loop checks on a timer, and also before it acts
 * on any input, which may come before its timers.
 */
final class PauseDetector {
  static final long NO_PAUSE = Long.MIN_VALUE;
  private static final long LONGEST_PAUSE_MILLIS = 2_000;
  private static final long PERIOD_MILLIS = 100;

  private final LongSupplier uptime;
  private final Runnable afterPause;
  private final ThreadLocal<AtomicLong> lastCheckMillis;
  private final AtomicLong pausedUntilMillis = new AtomicLong(NO_PAUSE);

  /** {@code afterPause} runs on each loop that notices one. */
  PauseDetector(LongSupplier uptime, Runnable afterPause) {
    this.uptime = uptime;
    this.afterPause = afterPause;
    lastCheckMillis = ThreadLocal.withInitial(() -> new AtomicLong(uptime.getAsLong()));
  }

  ScheduledFuture<?> watch(ScheduledExecutorService loop) {
    return loop.scheduleWithFixedDelay(
        this::pausedUntilMillis, 0, PERIOD_MILLIS, TimeUnit.MILLISECONDS);
  }

  long nowMillis() {
    return uptime.getAsLong();
  }

  /** When the latest pause ended, or {@link #NO_PAUSE}. Only a watched loop may ask. */
  long pausedUntilMillis() {
    long nowMillis = nowMillis();
    if (nowMillis - lastCheckMillis.get().getAndSet(nowMillis) > LONGEST_PAUSE_MILLIS) {
      pausedUntilMillis.accumulateAndGet(nowMillis, Math::max);
      afterPause.run();
    }
    return pausedUntilMillis.get();
  }
}
