package dev.piecewise.store.contracts.log;

import java.util.List;

/**
 * Where a shard's log ends, and by way of which {@linkplain RecoveryPoint origins}.
 *
 * @param earlier the {@link #nameOf names} of the origins before its last
 * @param excusedBelow origins before this index are forgotten, or an operator has given them up
 */
public record LogExtent(LogDependency end, List<Long> earlier, long excusedBelow) {
  public LogExtent {
    earlier = List.copyOf(earlier);
  }

  public static long nameOf(long originIndex, long incarnation) {
    return incarnation ^ (originIndex << Integer.SIZE);
  }

  public int shard() {
    return end.shard();
  }

  /** A place after an earlier origin was looked for before the log went on from there. */
  public boolean lacks(LogDependency place) {
    return end.origin().equals(place.origin())
        ? !end.covers(place)
        : place.originIndex() >= excusedBelow
            && !earlier.contains(nameOf(place.originIndex(), place.originName()));
  }
}
