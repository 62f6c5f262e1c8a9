package dev.piecewise.store.contracts.placement.model;

import dev.piecewise.checker.Piece;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.placement.Identity;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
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

  /** The witnesses, and the identity of each of these nodes. */
  public static Piece witnesses(List<Integer> nodes, IdentityModel.Witnesses witnesses) {
    return Piece.model("witnesses")
        .share(() -> new IdentityModel(witnesses), nodes.stream().map(Identity.NODE::at).toList());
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
        .watchedBy("true topologies", TopologyAgreementMonitor::new);
  }
}
