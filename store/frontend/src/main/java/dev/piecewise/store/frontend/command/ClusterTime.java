package dev.piecewise.store.frontend.command;

import java.util.Optional;

/**
 * The time by most of the clocks that a node has heard. The two bounds are equal unless its own
 * clock is off, or too few others answer to tell whose is.
 *
 * @param earliestMillis says which times have passed
 * @param latestMillis is where a time to live begins
 */
public record ClusterTime(long earliestMillis, long latestMillis) {
  public static Optional<ClusterTime> at(long millis) {
    return Optional.of(new ClusterTime(millis, millis));
  }
}
