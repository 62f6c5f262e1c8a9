package dev.piecewise.audit.ledger;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import java.util.Optional;

/**
 * What clients saw in the measured part of a load. A wait runs from the intended send time to the
 * final answer, and is infinite if none came.
 *
 * @param committedLate those of the committed whose wait was beyond {@link #P999_LIMIT_MS}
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
    long committedLate,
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

  /** Leaves out late answers: a backlog that drains afterwards is no part of a rate. */
  public double committedPerSecond() {
    return (committed - committedLate) / seconds;
  }

  public long windowsWithinLimit() {
    return windows.stream().filter(Spread::meetsP99).count();
  }

  /** Whether every limit on waiting held, so that the committed rate counts as held. */
  public boolean withinLimits() {
    return missedLimit().isEmpty();
  }

  /** The first limit that did not hold, in a word or two. */
  public Optional<String> missedLimit() {
    if (!all.meetsP99()) {
      return Optional.of("p99");
    } else if (all.p999Ms() > P999_LIMIT_MS) {
      return Optional.of("p99.9");
    } else if (!transfers.meetsP99()) {
      return Optional.of("transfers' p99");
    } else if (!reads.meetsP99()) {
      return Optional.of("reads' p99");
    } else if (!hottest.meetsP99() || !worstOfHottest.meetsP99()) {
      return Optional.of("hottest's p99");
    } else if (100 * windowsWithinLimit() < (long) PERCENT_OF_WINDOWS * windows.size()) {
      return Optional.of("windows %d/%d".formatted(windowsWithinLimit(), windows.size()));
    }
    return Optional.empty();
  }
}
