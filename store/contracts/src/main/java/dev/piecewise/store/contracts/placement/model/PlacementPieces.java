package dev.piecewise.store.contracts.placement.model;

import dev.piecewise.checker.Piece;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.Witness;
import java.util.List;
import java.util.function.Supplier;

/** The pieces that checks of placement are put together from. */
public final class PlacementPieces {
  private PlacementPieces() {}

  /** Stands in for placement, with a desk on each node of the topology. */
  public static Piece model(Topology topology, int replicas) {
    return atDesks(topology, () -> new PlacementModel(topology, replicas));
  }

  /** The same where no node is ever taken for down, so that a sound request has no excuse. */
  public static Piece modelWithoutExcuses(Topology topology, int replicas) {
    return atDesks(topology, () -> new PlacementModel(topology, replicas).withoutExcuses());
  }

  private static Piece atDesks(Topology topology, Supplier<PlacementModel> model) {
    List<Ref<Placement.Ask>> desks =
        topology.members().stream()
            .map(clusterMember -> Placement.DESK.at(clusterMember.id()))
            .toList();
    return Piece.model("placement model").share(model, desks);
  }

  /** The witness, with a store on each of these nodes. Some locations may hang for good. */
  public static Piece witness(List<Integer> nodes, List<String> hung) {
    return Piece.model("witness")
        .share(() -> new WitnessModel(hung), nodes.stream().map(Witness.STORE::at).toList());
  }

  public static Piece anyOperator(List<Integer> nodes, List<TopologyChange> changes, int window) {
    return choosingOperator(nodes, changes.stream().map(List::of).toList(), window);
  }

  /** It asks for any one change of each menu, so that each run has a history of its own. */
  public static Piece choosingOperator(
      List<Integer> nodes, List<List<TopologyChange>> menus, int window) {
    return Piece.model("any operator")
        .share(
            () -> new AnyOperator(nodes, menus, window),
            nodes.stream().map(Placement.CLIENT::at).toList());
  }

  /** Placement together with the shards that it places, held to its promises. */
  public static Piece promising(Piece placed, Topology founding) {
    return placed
        .watchedBy("needed replicas", () -> new SafeRetirementMonitor(founding))
        .watchedBy("true charts", TopologyAgreementMonitor::new);
  }
}
