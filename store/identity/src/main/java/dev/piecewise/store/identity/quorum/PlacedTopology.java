package dev.piecewise.store.identity.quorum;

import dev.piecewise.store.contracts.placement.TopologyRecord;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;

/** A topology record, with the generation in which it was put. Later generations come later. */
public record PlacedTopology(long generation, TopologyRecord record) {

  private static final Comparator<PlacedTopology> ORDER =
      Comparator.comparingLong(PlacedTopology::generation)
          .thenComparing(PlacedTopology::record, TopologyRecord.ORDER);

  public boolean isAfter(PlacedTopology other) {
    return ORDER.compare(this, other) > 0;
  }

  public boolean hasPositionOf(PlacedTopology other) {
    return generation == other.generation && record.position() == other.record.position();
  }

  public static Optional<PlacedTopology> max(
      Optional<PlacedTopology> one, Optional<PlacedTopology> other) {
    return Stream.concat(one.stream(), other.stream()).max(ORDER);
  }
}
