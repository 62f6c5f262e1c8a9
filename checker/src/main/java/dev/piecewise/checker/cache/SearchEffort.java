package dev.piecewise.checker.cache;

import java.time.Duration;

/**
 * How hard a check was asked to look.
 *
 * @param coreSeconds its even share of a run that the clock ends, or 0 if it runs as declared
 * @param ofGate whether that run was of all checks, where shares are uneven and samples may be
 *     partial
 */
public record SearchEffort(long seed, double coreSeconds, boolean ofGate) {
  public static SearchEffort asDeclared(long seed) {
    return new SearchEffort(seed, 0, false);
  }

  public static SearchEffort timed(long seed, Duration time, int threads, int checks) {
    return new SearchEffort(
        seed, Math.max(Double.MIN_VALUE, time.toNanos() / 1e9 * threads / checks), false);
  }

  public SearchEffort inGate() {
    return new SearchEffort(seed, coreSeconds, true);
  }

  SearchEffort outsideGate() {
    return new SearchEffort(seed, coreSeconds, false);
  }

  /** A timed run may have stopped short of the declared one, and the other way round. */
  boolean covers(SearchEffort asked) {
    return seed == asked.seed
        && isTimed() == asked.isTimed()
        && coreSeconds >= asked.coreSeconds
        && (!ofGate || asked.ofGate);
  }

  boolean isTimed() {
    return coreSeconds > 0;
  }
}
