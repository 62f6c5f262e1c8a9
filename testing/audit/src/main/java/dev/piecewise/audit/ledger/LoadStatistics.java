package dev.piecewise.audit.ledger;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import java.util.stream.Stream;

/**
 * What clients saw in the measured part of a load. A wait runs from the intended send time to the
 * final answer, and is infinite if none came.
 *
 * @param unanswered transfers and reads that were refused for good, dropped or never answered
 * @param hottest the requests that touch any of the ten hottest accounts
 * @param worstOfHottest the same for just one of the ten: that with the highest p99
 * @param windows all requests, by the 10-second window in which they were due
 * @param refusals for each refusal, the time since its request was sent
 * @param timeline the same run, second by second
 * @param ticks the same in finer steps
 */
public record LoadStatistics(
    double seconds,
    long committed,
    long declined,
    long unanswered,
    long resends,
    Spread all,
    Spread transfers,
    Spread reads,
    Spread hottest,
    Spread worstOfHottest,
    List<Spread> windows,
    Spread refusals,
    List<Second> timeline,
    @JsonIgnore List<Tick> ticks) {
  public static final double P99_LIMIT_MS = 50;
  public static final double P999_LIMIT_MS = 250;
  private static final int PERCENT_OF_WINDOWS = 95;

  /** The waits of some of the requests. */
  public record Spread(long count, double p50Ms, double p99Ms, double p999Ms, double longestMs) {
    boolean meetsP99() {
      return p99Ms <= P99_LIMIT_MS;
    }
  }

  /**
   * One second of a run.
   *
   * @param committed the transfers that were acknowledged in it
   * @param refusals the refusals that came in it
   * @param lost of the requests that were due in it, those that had no answer in the end
   * @param p99Ms of those that had one
   */
  public record Second(long committed, long refusals, long lost, double p50Ms, double p99Ms) {}

  public double committedPerSecond() {
    return committed / seconds;
  }

  public long windowsWithinLimit() {
    return windows.stream().filter(Spread::meetsP99).count();
  }

  /** Whether every limit on waiting held, so that the committed rate counts as held. */
  public boolean withinLimits() {
    return Stream.of(all, transfers, reads, hottest, worstOfHottest).allMatch(Spread::meetsP99)
        && all.p999Ms() <= P999_LIMIT_MS
        && 100 * windowsWithinLimit() >= (long) PERCENT_OF_WINDOWS * windows.size();
  }
}
