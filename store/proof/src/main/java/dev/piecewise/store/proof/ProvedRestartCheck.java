package dev.piecewise.store.proof;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Outage;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Crash;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.model.IdentityModel.Witnesses;
import dev.piecewise.store.contracts.placement.model.PlacementPieces;
import dev.piecewise.store.placement.checks.PlacementScenario;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.Replication;
import java.util.List;
import java.util.stream.Stream;

/** The whole store on three nodes. Two of them restart, provably, and go on without the third. */
final class ProvedRestartCheck {
  private static final List<Integer> NODES = StoreScenario.NODES;
  private static final List<Integer> RESTARTING = NODES.subList(0, 2);
  private static final List<String> GROUPS =
      Stream.of(0, ReplicaGroup.DIRECTORY).map(ReplicaGroup::nameOf).toList();
  private static final PlacementScenario SITES =
      PlacementScenario.of(3, NODES, List.of(NODES)).witnessedBy(Witnesses.PROVING);
  private static final Bounds BOUNDS = Bounds.standard().inFlight(120).mishaps(0);

  private ProvedRestartCheck() {}

  static Check check() {
    return Check.named("store.proved-restarts")
        .of(ReshardingChecks.store(SITES, PlacementScenario.CALM))
        .within(PlacementPieces.anyOperator(NODES, List.of(), 0))
        .faults(Faults.lossy().crashing(Crash.INTACT_DISK).onNodes(0, 1))
        .patience(30_000)
        .finishesDespite(
            Outage.stoppedNode(NODES.getLast()),
            "every group has a leader, though one node stays stopped",
            view -> allAreLed(view) || !allHaveStored(view))
        .reachesMark("clearance kept")
        .reaches(
            "three restarts lose no clearance",
            view -> view.crashes() == 3 && allAreLed(view) && allHaveStored(view))
        .search(
            Search.deep(BOUNDS.crashes(3), 60, 300)
                .from(
                    "every replica has stored its clearance",
                    ProvedRestartCheck::allHaveStored,
                    Search.deep(BOUNDS.crashes(0), 2_000, 4_000),
                    4));
  }

  private static boolean allAreLed(View view) {
    return GROUPS.stream()
        .allMatch(
            group ->
                StoreScenario.started(view, group, RESTARTING).stream()
                    .map(Replica::status)
                    .anyMatch(it -> it.leading() && it.commitIndex() == it.lastIndex()));
  }

  private static boolean allHaveStored(View view) {
    return GROUPS.stream()
        .flatMap(group -> NODES.stream().map(node -> Log.REPLICA.at(node, group)))
        .allMatch(replica -> Replication.hasClearanceIn(view.durableDisk(replica)));
  }
}
