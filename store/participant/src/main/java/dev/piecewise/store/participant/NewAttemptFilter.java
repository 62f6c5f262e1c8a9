package dev.piecewise.store.participant;

import dev.piecewise.store.contracts.shard.AttemptId;
import java.util.Arrays;

/**
 * Knows that an attempt has no vote yet, without asking the table. Coordinators number their
 * attempts in order, so nearly every prepare is beyond all that this leadership has met.
 */
final class NewAttemptFilter {
  /** Later origins are simply never known to be new. */
  private static final int MOST_ORIGINS = 4_096;

  /** In order, and for each the highest number that it has met. */
  private long[] origins = {};

  private long[] highest = {};

  /** Above the stamp of every vote that this leadership did not cast itself. */
  private long inheritedBelow;

  void recover(ShardRow.Watermarks marks) {
    inheritedBelow = marks.votedBelow();
  }

  /** Notes an attempt that may get a vote, and tells whether it surely has none so far. */
  boolean meet(AttemptId attemptId) {
    int index = Arrays.binarySearch(origins, attemptId.origin());
    if (index < 0 ? origins.length >= MOST_ORIGINS : attemptId.number() <= highest[index]) {
      return false;
    }
    if (index < 0) {
      origins = inserted(origins, -index - 1, attemptId.origin());
      highest = inserted(highest, -index - 1, attemptId.number());
    } else {
      highest[index] = attemptId.number();
    }
    return attemptId.stamp() >= inheritedBelow;
  }

  private static long[] inserted(long[] numbers, int index, long number) {
    long[] longer = Arrays.copyOf(numbers, numbers.length + 1);
    System.arraycopy(numbers, index, longer, index + 1, numbers.length - index);
    longer[index] = number;
    return longer;
  }
}
