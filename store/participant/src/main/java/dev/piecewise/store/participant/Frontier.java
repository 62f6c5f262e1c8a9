package dev.piecewise.store.participant;

import dev.piecewise.store.contracts.shard.Attempt;
import java.util.HashMap;
import java.util.Map;

/**
 * Knows that an attempt has no vote yet, without asking the table. Coordinators number their
 * attempts in order, so nearly every prepare is beyond all that this reign has met.
 */
final class Frontier {
  /** Later origins are simply never known to be new. */
  private static final int MOST_ORIGINS = 4_096;

  private final Map<Long, Long> highestByOrigin = new HashMap<>();

  /** Above the stamp of every vote that this reign did not cast itself. */
  private long inheritedBelow;

  void recover(Stored.Watermarks marks) {
    inheritedBelow = marks.votedBelow();
  }

  /** Notes an attempt that may get a vote, and tells whether it surely has none so far. */
  boolean meet(Attempt attempt) {
    Long highest = highestByOrigin.get(attempt.origin());
    if (highest == null ? highestByOrigin.size() >= MOST_ORIGINS : attempt.number() <= highest) {
      return false;
    }
    highestByOrigin.put(attempt.origin(), attempt.number());
    return attempt.stamp() >= inheritedBelow;
  }
}
