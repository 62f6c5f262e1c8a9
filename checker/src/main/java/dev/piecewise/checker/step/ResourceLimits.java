package dev.piecewise.checker.step;

import dev.piecewise.checker.Options;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** The time and memory that a search may use. */
public final class ResourceLimits {
  public static final String OUT_OF_MEMORY = "ran out of memory";
  public static final String OUT_OF_TIME = "ran out of time";

  private static final int ROUNDS_BETWEEN_CLOCK_READINGS = 16;

  private final long startNanos = System.nanoTime();
  private volatile Duration time;
  private volatile BooleanSupplier ended = () -> false;

  /** Null if the search has its threads to itself. */
  private volatile CpuScheduler.Share share;

  public ResourceLimits(Options options) {
    this(options, null);
  }

  public ResourceLimits(Options options, CpuScheduler.Share share) {
    this.share = share;
    time = options.time();
  }

  public double elapsedSeconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  public boolean isTimed() {
    return time != null;
  }

  public boolean isTimeUp() {
    Duration limit = time;
    return (limit != null && System.nanoTime() - startNanos > limit.toNanos())
        || isCalledOff()
        || ended.getAsBoolean();
  }

  /** Ends the time early. Unlike a time limit, that does not change which runs are made. */
  public void endWhen(BooleanSupplier condition) {
    ended = condition;
  }

  public boolean hasUsed(double shareOfTime) {
    Duration limit = time;
    return limit != null
        && (double) (System.nanoTime() - startNanos) > shareOfTime * (double) limit.toNanos();
  }

  /** Whether another search has found what all were looking for. */
  public boolean isCalledOff() {
    CpuScheduler.Share shared = share;
    return shared != null && shared.isStopped();
  }

  /** Waits while other searches have the cores. The caller must hold no lock. */
  public void takeTurn() {
    CpuScheduler.Share shared = share;
    if (shared != null && Thread.currentThread() instanceof SearchWorker searchWorker) {
      shared.take(searchWorker);
    }
  }

  public void requireTime() {
    if (isTimeUp()) {
      throw new SearchInconclusive(OUT_OF_TIME);
    }
  }

  /** For tight loops, which pass a count of their rounds. */
  public void requireTimeNowAndThen(int round) {
    if (round % ROUNDS_BETWEEN_CLOCK_READINGS == ROUNDS_BETWEEN_CLOCK_READINGS - 1) {
      requireTime();
    }
  }

  /** Writing down a violation takes what it takes. */
  public void liftTimeLimit() {
    time = null;
    share = null;
    ended = () -> false;
  }
}
