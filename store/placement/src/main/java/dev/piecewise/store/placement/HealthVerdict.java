package dev.piecewise.store.placement;

import java.util.Arrays;
import java.util.Optional;

/**
 * Whether a node is slow, from one {@link LeadDelay} a second. Each is compared with the median of
 * its peers', so a cluster that is slow all over has no slow node.
 */
final class HealthVerdict {
  static final int LEAST_SLOW_MILLIS = 20;
  static final int SLOW_FACTOR = 4;

  /**
   * So many of the last {@link #RECENT_SECONDS} must be slow. A single stall spoils two at most.
   */
  private static final int SLOW_SECONDS = 3;

  private static final int RECENT_SECONDS = 4;

  /** A process that has just started is slow for reasons that pass, and earns no probation. */
  private static final int STARTING_SECONDS = 10;

  private static final int PROBATION_SECONDS = 20;

  /** A node may seem well just because it leads nothing, so each relapse doubles its probation. */
  private static final int MOST_DOUBLINGS = 6;

  private static final int REMEMBERED_SECONDS = 10;

  /** The delays of the last seconds, the latest first. */
  private final int[] history = new int[REMEMBERED_SECONDS];

  /** A bit for each recent second that was slow. */
  private int recent;

  /** A moving average over the slow seconds. */
  private LeadDelay whenSlow = LeadDelay.NONE;

  private int startingSecondsLeft = STARTING_SECONDS;
  private int probationSecondsLeft;
  private int doublings = -1;

  void add(LeadDelay own, int medianMillis) {
    System.arraycopy(history, 0, history, 1, history.length - 1);
    history[0] = own.millis();
    int limit = Math.max(LEAST_SLOW_MILLIS, SLOW_FACTOR * medianMillis);
    boolean isOver = own.millis() >= limit;
    recent = (recent << 1 | (isOver ? 1 : 0)) & ((1 << RECENT_SECONDS) - 1);
    if (isOver) {
      whenSlow = isSlow() || recent > 1 ? whenSlow.towards(own) : own;
    }
    if (startingSecondsLeft > 0) {
      startingSecondsLeft--;
    } else if (hasLatelyBeenSlow()) {
      doublings = Math.min(isSlow() ? doublings : doublings + 1, MOST_DOUBLINGS);
      probationSecondsLeft = PROBATION_SECONDS << doublings;
    } else if (isSlow() && 2 * own.millis() < limit) {
      probationSecondsLeft--;
    }
  }

  /**
   * What its peers compare themselves with: its second worst recent second. Where all nodes are
   * starved by turns, any one is often far worse than the others are in that same second.
   */
  int badSecondMillis() {
    return Arrays.stream(history).sorted().toArray()[history.length - 2];
  }

  boolean hasLatelyBeenSlow() {
    return Integer.bitCount(recent) >= SLOW_SECONDS;
  }

  boolean isSlow() {
    return probationSecondsLeft > 0;
  }

  /** Empty unless it is slow. */
  Optional<LeadDelay> slowness() {
    return isSlow() ? Optional.of(whenSlow) : Optional.empty();
  }
}
