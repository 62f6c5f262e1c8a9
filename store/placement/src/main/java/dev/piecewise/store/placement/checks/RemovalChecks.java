package dev.piecewise.store.placement.checks;

import static dev.piecewise.store.placement.checks.PlacementChecks.FAULTS;
import static dev.piecewise.store.placement.checks.PlacementChecks.STORM;
import static dev.piecewise.store.placement.checks.PolicyChecks.DIRECTORY;
import static dev.piecewise.store.placement.checks.PolicyChecks.TRUSTING;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.ChangeOutcome.Reason;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.TopologyChange.DeclareLost;
import dev.piecewise.store.contracts.placement.TopologyChange.Drain;
import dev.piecewise.store.contracts.placement.TopologyChange.Join;
import dev.piecewise.store.contracts.placement.TopologyChange.Move;
import dev.piecewise.store.contracts.placement.TopologyChange.Remove;
import dev.piecewise.store.contracts.placement.TopologyChange.Split;
import dev.piecewise.store.contracts.placement.TopologyChange.Undrain;
import dev.piecewise.store.contracts.placement.model.AnyOperator;
import dev.piecewise.store.contracts.placement.model.PlacementPieces;
import dev.piecewise.store.contracts.placement.model.TopologyAgreementMonitor;
import java.util.List;
import java.util.Optional;

/** Nodes leave the cluster for good: after a drain, or declared lost while groups list them. */
final class RemovalChecks {
  private static final PlacementScenario FOUR =
      PlacementScenario.of(4, DIRECTORY, List.of(List.of(2, 3), List.of(3, 0))).growingTo(2);

  /** Node 3 may be removed before, during or after its drain, and is then asked for again. */
  private static final List<List<TopologyChange>> RETIREMENT =
      List.of(
          List.of(new Drain(3), new Drain(3), new Remove(3)),
          List.of(new Remove(3), new Undrain(3), new Move(0, List.of(3, 1)), new Remove(9)),
          List.of(new Drain(3)),
          List.of(new Remove(3), new Drain(2)),
          List.of(new Remove(3)),
          List.of(new Undrain(3), new Move(1, List.of(3, 1)), new Remove(2)),
          List.of(new Join(PlacementScenario.addressesOf(3), true)),
          List.of(new Split(0, Optional.empty())));

  private RemovalChecks() {}

  static List<Check> all() {
    return List.of(
        afterADrain(FOUR).reachesMark("newcomers caught up"),
        afterALoss(recovered())
            .reachesMark("newcomers caught up")
            .search(Search.deep(STORM.crashes(2), 40, 2_000)),
        whileItReports());
  }

  private static Check afterADrain(PlacementScenario sites) {
    return Check.named("placement.removal.after-a-drain")
        .of(PlacementScenario.showingOnly(Placement.DESK, sites.withModels(TRUSTING, 1, DIRECTORY)))
        .refines(PlacementPieces.modelWithoutExcuses(sites.founding(), sites.replicas()))
        .within(PlacementPieces.choosingOperator(List.of(0, 1, 2), RETIREMENT, 2))
        .faults(FAULTS)
        .patience(30_000)
        .finishes(
            "every change ends, and only holders have replicas",
            view -> sites.isSettled(view) && TopologyGoals.isTidy(view))
        .reaches("a removal comes too early", view -> said(refusal(Reason.NOT_DRAINED), view))
        .reaches("a removed node is asked for", view -> said(refusal(Reason.NODE_REMOVED), view))
        .reaches("a new node has its address", view -> said(new ChangeOutcome.Joined(4), view))
        .search(Search.deep(STORM.crashes(2), 40, 1_200));
  }

  /**
   * Starts from what a recovery leaves: shard 0 has one surviving member, shard 1 has two, and a
   * third node joins only later.
   */
  private static PlacementScenario recovered() {
    Topology whole =
        PlacementScenario.of(4, DIRECTORY, List.of(List.of(2, 3, 0), List.of(1, 2, 0))).founding();
    List<ClusterMember> lost = List.of(removed(whole, 2), removed(whole, 3));
    return new PlacementScenario(whole.with(new Topology(whole.epoch(), lost, List.of())), 3, 1);
  }

  private static Check afterALoss(PlacementScenario placementScenario) {
    return Check.named("placement.removal.after-a-loss")
        .of(
            PlacementScenario.showingOnly(
                Placement.DESK, placementScenario.withModels(TRUSTING, 1, DIRECTORY)))
        .within(
            PlacementPieces.anyOperator(
                DIRECTORY, List.of(new Join(PlacementScenario.addressesOf(4), true)), 1))
        .faults(FAULTS)
        .patience(30_000)
        .finishes(
            "every group has as many members as there are nodes, and no removed one",
            view ->
                view.only(AnyOperator.class).changes().isEmpty()
                    || isRepaired(placementScenario, view))
        .reaches("all are repaired", view -> isRepaired(placementScenario, view))
        .search(Search.deep(STORM.crashes(2), 20, 800));
  }

  /**
   * No promise spans a declared loss, so no model stands beside this. Node 3 is never silent for
   * long.
   */
  private static Check whileItReports() {
    return Check.named("placement.removal.while-it-reports")
        .of(PlacementScenario.showingOnly(Placement.DESK, FOUR.withModels(TRUSTING, 1, DIRECTORY)))
        .within(
            PlacementPieces.anyOperator(DIRECTORY, List.of(new DeclareLost(List.of(3), false)), 1))
        .invariant(
            "a node that the directory hears is not declared lost",
            view -> !view.only(TopologyAgreementMonitor.class).latest().isRemoved(3))
        .reachesMark("request held up")
        .search(Search.deep(STORM.crashes(0), 20, 400));
  }

  private static boolean isRepaired(PlacementScenario placementScenario, View view) {
    return placementScenario.isSettled(view)
        && view.only(TopologyAgreementMonitor.class).latest().groups().stream()
            .allMatch(replicaGroup -> replicaGroup.members().containsAll(List.of(0, 1, 4)));
  }

  private static ClusterMember removed(Topology topology, int node) {
    return new ClusterMember(
        node, topology.epoch(), PlacementScenario.addressesOf(node), ClusterMember.Role.REMOVED);
  }

  private static ChangeOutcome refusal(Reason reason) {
    return new ChangeOutcome.Refused(reason, 3);
  }

  private static boolean said(ChangeOutcome changeOutcome, View view) {
    return view.only(AnyOperator.class).outcomes().contains(changeOutcome);
  }
}
