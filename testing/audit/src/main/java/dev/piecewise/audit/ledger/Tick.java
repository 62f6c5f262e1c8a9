package dev.piecewise.audit.ledger;

import java.time.Duration;
import java.util.List;

/**
 * A tenth of a second of a run. Waits are those of the requests that were due in it.
 *
 * @param at its start, in seconds since the warm-up
 * @param committed the transfers that were acknowledged in it
 * @param slow the requests that waited longer than the p99 may, or for ever
 * @param longestEndedMs the longest wait that ended in it
 */
public record Tick(
    double at,
    long committed,
    long requests,
    long slow,
    double p50Ms,
    double p99Ms,
    double longestMs,
    double longestEndedMs) {
  public static final int PER_SECOND = 10;
  public static final Duration SPAN = Duration.ofSeconds(1).dividedBy(PER_SECOND);

  /** Whether the p99 of some ticks together is within its limit. It is exact. */
  static boolean meetP99(List<Tick> ticks) {
    return 100 * ticks.stream().mapToLong(Tick::slow).sum()
        <= ticks.stream().mapToLong(Tick::requests).sum();
  }

  /** The longest wait that began or ended in some ticks. */
  public static double longestMs(List<Tick> ticks) {
    return ticks.stream()
        .mapToDouble(tick -> Math.max(tick.longestMs, tick.longestEndedMs))
        .max()
        .orElse(0);
  }
}
