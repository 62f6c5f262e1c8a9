package dev.piecewise.store.contracts.log;

import java.util.List;

/**
 * Where a shard's log ends, and by way of which {@linkplain RecoveryPoint origins}.
 *
 * @param earlier the last position under each origin before its last
 * @param excusedBelow origins before this index are forgotten, or an operator has given them up
 */
public record LogExtent(LogDependency end, List<LogDependency> earlier, long excusedBelow) {
  public LogExtent {
    earlier = List.copyOf(earlier);
  }

  public int shard() {
    return end.shard();
  }

  public boolean lacks(LogDependency place) {
    return end.origin().equals(place.origin())
        ? !end.covers(place)
        : place.originIndex() >= excusedBelow && earlier.stream().noneMatch(it -> it.covers(place));
  }
}
