package dev.piecewise.checker.packed;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Bounds.Limit;
import java.util.List;

/**
 * Counts what a run has used of each bound, all in one number. What is unlimited is not counted.
 */
final class BoundCounters {
  private static final List<Limit> COUNTED =
      List.of(Limit.CRASHES, Limit.DAMAGED_DISKS, Limit.DUPLICATES, Limit.TIMERS, Limit.MISHAPS);

  private final Bounds bounds;
  private final long[] unit = new long[Limit.values().length];

  BoundCounters(Bounds bounds) {
    this.bounds = bounds;
    long next = 1;
    for (Limit limit : COUNTED) {
      if (bounds.most(limit) != Bounds.UNLIMITED) {
        unit[limit.ordinal()] = next;
        next = Math.multiplyExact(next, bounds.most(limit) + 1L);
      }
    }
  }

  /** What one more use adds. A null limit costs nothing. */
  long unit(Limit limit) {
    return limit == null ? 0 : unit[limit.ordinal()];
  }

  int used(long spent, Limit limit) {
    return spent == 0 || unit(limit) == 0
        ? 0
        : (int) (spent / unit(limit) % (bounds.most(limit) + 1L));
  }

  boolean allows(long spent, Limit limit) {
    return limit == null || used(spent, limit) < bounds.most(limit);
  }
}
