package dev.piecewise.audit.ledger;

import java.util.List;

/**
 * What clients saw from a fault on.
 *
 * @param stallMs the longest wait of a request that was under way at the fault, or came after it
 * @param recoveredMs when a whole second began in each tenth of which the p99 was within its limit
 * @param laterSeconds the seconds after that
 * @param laterSecondsOverLimit those of them whose p99 was not
 */
public record FaultImpact(
    double stallMs, double recoveredMs, int laterSeconds, int laterSecondsOverLimit) {
  /** The fault struck as the first of these ticks began. */
  public static FaultImpact of(List<Tick> ticks) {
    int recovered = 0;
    for (int at = 0; at < Math.min(ticks.size(), recovered + Tick.PER_SECOND); at++) {
      if (!Tick.meetP99(ticks.subList(at, at + 1))) {
        recovered = at + 1;
      }
    }
    int seconds = 0;
    int over = 0;
    for (int at = recovered; at < ticks.size(); at += Tick.PER_SECOND) {
      seconds++;
      over += Tick.meetP99(ticks.subList(at, Math.min(ticks.size(), at + Tick.PER_SECOND))) ? 0 : 1;
    }
    boolean never = recovered + Tick.PER_SECOND > ticks.size();
    double recoveredMs = never ? Double.POSITIVE_INFINITY : 1e3 * recovered / Tick.PER_SECOND;
    return new FaultImpact(Tick.longestMs(ticks), recoveredMs, seconds, over);
  }
}
