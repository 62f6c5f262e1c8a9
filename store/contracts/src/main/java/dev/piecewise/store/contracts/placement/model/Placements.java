package dev.piecewise.store.contracts.placement.model;

import dev.piecewise.checker.Piece;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.placement.Change;
import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Placement;
import java.util.List;

/** The pieces that checks of placement are put together from. */
public final class Placements {
  private Placements() {}

  /** Stands in for placement, with a desk on each node of the chart. */
  public static Piece model(Chart chart, int replicas) {
    List<Ref<Placement.Ask>> desks =
        chart.members().stream().map(member -> Placement.DESK.at(member.id())).toList();
    return Piece.model("placement model").share(() -> new PlacementModel(chart, replicas), desks);
  }

  public static Piece anyOperator(List<Integer> nodes, List<Change> changes, int window) {
    return Piece.model("any operator")
        .share(
            () -> new AnyOperator(nodes, changes, window),
            nodes.stream().map(Placement.CLIENT::at).toList());
  }

  /** Placement together with the shards that it places, held to its promises. */
  public static Piece promising(Piece placed, Chart founding) {
    return placed
        .watchedBy("needed replicas", () -> new NeededReplicas(founding))
        .watchedBy("true charts", TrueCharts::new);
  }
}
