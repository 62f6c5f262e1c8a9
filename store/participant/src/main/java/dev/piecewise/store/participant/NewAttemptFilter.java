package dev.piecewise.store.participant;

import dev.piecewise.store.contracts.shard.AttemptId;
import java.util.HashMap;
import java.util.Map;

/**
 * Knows that an attempt has no vote yet, without asking the table. Coordinators number their
 * attempts in order, so nearly every prepare is beyond all that this leadership has met.
 */
final class NewAttemptFilter {
  /** Later origins are simply never known to be new. */
  private static final int MOST_ORIGINS = 4_096;

  private final Map<Long, Long> highestByOrigin = new HashMap<>();

  /** Above the stamp of every vote that this leadership did not cast itself. */
  private long inheritedBelow;

  void recover(ShardRow.Watermarks marks) {
    inheritedBelow = marks.votedBelow();
  }

  /** Notes an attempt that may get a vote, and tells whether it surely has none so far. */
  boolean meet(AttemptId attemptId) {
    Long highest = highestByOrigin.get(attemptId.origin());
    if (highest == null ? highestByOrigin.size() >= MOST_ORIGINS : attemptId.number() <= highest) {
      return false;
    }
    highestByOrigin.put(attemptId.origin(), attemptId.number());
    return attemptId.stamp() >= inheritedBelow;
  }
}
