package dev.piecewise.store.identity.quorum;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** All that a witness stores, but for its name. */
public record Table(
    Founding founding,
    WitnessSet set,
    long generation,
    Optional<PlacedTopology> topology,
    Map<Integer, NodeRow> rows) {
  public Table {
    rows = Map.copyOf(rows);
  }

  static Table empty(Founding founding) {
    return new Table(founding, WitnessSet.NONE, 0, Optional.empty(), Map.of());
  }

  public NodeRow row(int node) {
    return rows.getOrDefault(node, NodeRow.NONE);
  }

  /** Has the later of everything, and this table's founding. */
  Table max(Table other) {
    var merged = new TreeMap<>(rows);
    new TreeMap<>(other.rows).forEach((node, row) -> merged.merge(node, row, NodeRow::max));
    return new Table(
        founding,
        other.set.isNewerThan(set) ? other.set : set,
        Math.max(generation, other.generation),
        PlacedTopology.max(topology, other.topology),
        merged);
  }

  Table under(WitnessSet other) {
    return new Table(founding, other, generation, topology, rows);
  }
}
