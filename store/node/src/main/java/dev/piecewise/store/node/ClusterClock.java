package dev.piecewise.store.node;

import dev.piecewise.store.frontend.command.ClusterTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The time for commands that give a key a time to live. A node's own clock may be the one that is
 * wrong, so it counts as one of several. The others' readings are carried forward by elapsed time.
 * One thread tells it of those, and any may ask.
 */
final class ClusterClock {
  private static final int MOST_PEERS = 4;

  /** Elapsed time drifts by a few milliseconds in this. */
  private static final long KEPT_MILLIS = 60_000;

  /** Clocks that differ by no more than this agree, and the node goes by its own. */
  private static final long SLACK_MILLIS = 20;

  /** A reading that took longer says too little. */
  private static final long LONGEST_TRIP_MILLIS = 1_000;

  /** A peer's clock showed {@code millis} at some moment between the other two times. */
  private record Reading(int node, long millis, long askedAt, long heardAt) {}

  private volatile List<Reading> readings = List.of();
  private volatile boolean isAlone;

  /** Whether no other node holds a shard. */
  void setAlone(boolean alone) {
    isAlone = alone;
  }

  /** The last two times are elapsed ones. */
  void hear(int node, long millis, long askedAt, long heardAt) {
    if (askedAt <= heardAt && heardAt - askedAt <= LONGEST_TRIP_MILLIS) {
      readings =
          Stream.concat(
                  Stream.of(new Reading(node, millis, askedAt, heardAt)),
                  readings.stream().filter(it -> it.node() != node))
              .limit(MOST_PEERS)
              .toList();
    }
  }

  /** Empty if it has peers, and has lately heard none. */
  Optional<ClusterTime> now(long ownMillis, long elapsedMillis) {
    var earliest = new ArrayList<>(List.of(ownMillis));
    var latest = new ArrayList<>(List.of(ownMillis));
    for (Reading reading : readings) {
      if (elapsedMillis - reading.heardAt() < KEPT_MILLIS) {
        earliest.add(reading.millis() + elapsedMillis - reading.heardAt());
        latest.add(reading.millis() + elapsedMillis - reading.askedAt());
      }
    }
    if (latest.size() == 1 && !isAlone) {
      return Optional.empty();
    }
    earliest.sort(null);
    latest.sort(null);
    // With an even number, each bound takes the middle one that ends no key early.
    int lower = (latest.size() - 1) / 2;
    int upper = latest.size() / 2;
    return Optional.of(
        new ClusterTime(
            isNear(ownMillis, earliest.get(lower), latest.get(lower))
                ? ownMillis
                : earliest.get(lower),
            isNear(ownMillis, earliest.get(upper), latest.get(upper))
                ? ownMillis
                : latest.get(upper)));
  }

  private static boolean isNear(long millis, long from, long to) {
    return millis >= from - SLACK_MILLIS && millis <= to + SLACK_MILLIS;
  }
}
