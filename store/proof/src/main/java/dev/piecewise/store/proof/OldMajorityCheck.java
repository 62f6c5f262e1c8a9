package dev.piecewise.store.proof;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Crash;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.model.IdentityModel;
import dev.piecewise.store.contracts.placement.model.IdentityModel.Witnesses;
import dev.piecewise.store.contracts.placement.model.PlacementPieces;
import dev.piecewise.store.placement.checks.OldDiskMonitor;
import dev.piecewise.store.placement.checks.PlacementScenario;
import java.util.List;
import java.util.stream.Stream;

/**
 * The whole store on three nodes, of which any go back to older disks at the same moment. The
 * witnesses do not. Once two disks have gone back, no replica on them counts.
 */
final class OldMajorityCheck {
  private static final List<Integer> NODES = StoreScenario.NODES;
  private static final PlacementScenario SITES =
      PlacementScenario.of(3, NODES, List.of(NODES)).witnessedBy(Witnesses.SOUND);
  private static final Bounds BOUNDS = Bounds.standard().duplicates(20).inFlight(120);

  private OldMajorityCheck() {}

  static Check check() {
    Search marking = Search.deep(BOUNDS, 200, 2_000);
    Search restoring =
        Search.deep(BOUNDS.crashes(3).damagedDisks(3), 20_000, 6)
            .from("the directory has served", OldMajorityCheck::hasServed, marking, 3);
    return Check.named("store.old-majority")
        .of(
            ReshardingChecks.store(SITES, PlacementScenario.CALM)
                .watchedBy("old disks", () -> new OldDiskMonitor(0)))
        .within(
            PlacementPieces.anyOperator(NODES, List.of(), 0)
                .watchedBy("outage", OutageMonitor::new))
        .faults(Faults.lossy().crashing(Crash.OLDER_DISK))
        .damageOnlyWhen("no node has come back", OutageMonitor::noNodeIsBack)
        .invariant(
            "with most disks behind their marks, no replica on them counts",
            view -> old(view).size() < 2 || !isAnyTrusted(view))
        .reachesMark("too many logs lost")
        .search(
            Search.deep(BOUNDS, 120, 1_500)
                .from("most disks are behind", view -> old(view).size() >= 2, restoring, 8));
  }

  private static boolean hasServed(View view) {
    return view.only(IdentityModel.class).latest().isPresent();
  }

  private static List<Integer> old(View view) {
    return NODES.stream().filter(node -> OldDiskMonitor.hasGoneBack(node, view)).toList();
  }

  private static boolean isAnyTrusted(View view) {
    return Stream.of(0, ReplicaGroup.DIRECTORY)
        .flatMap(id -> StoreScenario.started(view, ReplicaGroup.nameOf(id), old(view)).stream())
        .anyMatch(replica -> replica.status().trusted());
  }
}
