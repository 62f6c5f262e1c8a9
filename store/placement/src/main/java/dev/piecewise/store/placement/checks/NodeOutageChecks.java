package dev.piecewise.store.placement.checks;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Outage;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.model.PlacementPieces;
import dev.piecewise.store.contracts.placement.model.TopologyAgreementMonitor;
import java.util.List;

/** The replicas of a node that stays silent, or whose disk stays hung, are replaced. */
final class NodeOutageChecks {
  /** It holds a shard, and never leads the directory. */
  private static final int VICTIM = 3;

  private static final Bounds BOUNDS = PlacementChecks.STORM.crashes(1).damagedDisks(0);

  private NodeOutageChecks() {}

  static List<Check> all() {
    return List.of(outages(PlacementChecks.LARGE));
  }

  private static Check outages(PlacementScenario sites) {
    List<Integer> directory = List.of(0, 1, 2);
    List<TopologyChange> changes = List.of(new TopologyChange.Move(0, List.of(0, 1, VICTIM)));
    return Check.named("placement.progress.outages")
        .of(sites.withModels(PlacementScenario.RESTLESS, 0, directory))
        .within(PlacementPieces.anyOperator(directory, changes, 1))
        .faults(PlacementChecks.FAULTS)
        .patience(30_000)
        .finishesDespite(
            Outage.stoppedNode(VICTIM), "a dead node is replaced", NodeOutageChecks::isReplaced)
        .finishesDespite(
            Outage.hungDisk(VICTIM),
            "a node whose disk hangs is replaced",
            NodeOutageChecks::isReplaced)
        .reachesMark("repair begun", "move aimed anew", "newcomers caught up")
        .search(Search.deep(BOUNDS, 200, 900));
  }

  private static boolean isReplaced(View view) {
    Topology topology = view.only(TopologyAgreementMonitor.class).latest();
    return !topology.equals(Topology.NONE) && !topology.hasReplicasOn(VICTIM);
  }
}
