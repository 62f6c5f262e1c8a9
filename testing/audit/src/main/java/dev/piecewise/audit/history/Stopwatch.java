package dev.piecewise.audit.history;

/**
 * The one monotonic clock of a run, by which exchanges and faults are placed.
 *
 * @param originUnixMillis when it started, for placing faults that were noted by the wall clock
 */
public record Stopwatch(long originNanos, long originUnixMillis) {
  public static Stopwatch start() {
    return new Stopwatch(System.nanoTime(), System.currentTimeMillis());
  }

  public long nanos() {
    return System.nanoTime() - originNanos;
  }

  public double seconds() {
    return nanos() / 1e9;
  }
}
