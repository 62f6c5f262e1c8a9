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
import dev.piecewise.store.placement.checks.PlacementScenario;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.ReplicaStatus;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The whole store on three nodes, whose disks run ahead of the record before an outage. Such a disk
 * may be a snapshot from any time since. So most of them elect nobody (B236), while one alone stops
 * nobody (B342).
 */
final class StaleRecordChecks {

  private static final List<Integer> NODES = StoreScenario.NODES;
  private static final List<Integer> GROUPS = List.of(0, ReplicaGroup.DIRECTORY);
  private static final PlacementScenario SITES =
      PlacementScenario.of(3, NODES, List.of(NODES)).witnessedBy(Witnesses.LAGGING);
  private static final Bounds BOUNDS = Bounds.standard().inFlight(120);

  private StaleRecordChecks() {}

  static List<Check> all() {
    return List.of(mostDisks(), oneDisk());
  }

  private static Check mostDisks() {
    Search outage = afterAhead(2, Search.deep(BOUNDS.crashes(3).damagedDisks(3), 20_000, 6));
    return store("most-disks")
        .faults(Faults.lossy().crashing(Crash.INTACT_DISK, Crash.OLDER_DISK))
        .damageOnlyWhen("no node has come back", OutageMonitor::noNodeIsBack)
        .invariant(
            "with most disks well ahead of the record, no replica on them counts",
            view ->
                !areMostUnproven(view)
                    || GROUPS.stream()
                        .flatMap(group -> replicas(group, unproven(view), view))
                        .noneMatch(ReplicaStatus::trusted))
        .reachesMark("unvouched disk found", "too many logs lost")
        .search(
            Search.deep(BOUNDS, 60, 1_500)
                .from(
                    "most such disks have crashed", StaleRecordChecks::areMostUnproven, outage, 8));
  }

  private static Check oneDisk() {
    return store("one-disk")
        .faults(Faults.lossy().crashing(Crash.INTACT_DISK))
        .patience(30_000)
        .finishes(
            "every replica counts again, unless most disks are well ahead of the record",
            view -> areMostUnproven(view) || allAreTrusted(view))
        .reachesMark("unvouched disk found")
        .search(afterAhead(1, Search.deep(BOUNDS.crashes(3), 60, 300)));
  }

  private static Check store(String name) {
    return Check.named("store.stale-record." + name)
        .of(ReshardingChecks.store(SITES, PlacementScenario.CALM))
        .within(
            PlacementPieces.anyOperator(NODES, List.of(), 0)
                .watchedBy("outage", OutageMonitor::new));
  }

  private static Search afterAhead(int disks, Search next) {
    Predicate<View> areAhead =
        view ->
            allAreTrusted(view) && NODES.stream().filter(it -> isAhead(it, view)).count() == disks;
    return next.from(
        "disks are ahead of the record", areAhead, Search.deep(BOUNDS.crashes(0), 2_000, 4_000), 4);
  }

  private static boolean areMostUnproven(View view) {
    return 2 * unproven(view).size() > NODES.size();
  }

  /** The nodes that have crashed on a disk for which the record cannot vouch. */
  private static List<Integer> unproven(View view) {
    return NODES.stream()
        .filter(node -> view.only(IdentityModel.class).hasCrashedAhead(node))
        .toList();
  }

  private static boolean isAhead(int node, View view) {
    return view.only(IdentityModel.class).isAhead(node);
  }

  private static boolean allAreTrusted(View view) {
    return GROUPS.stream()
        .allMatch(
            group ->
                replicas(group, NODES, view).filter(ReplicaStatus::trusted).count()
                    == NODES.size());
  }

  private static Stream<ReplicaStatus> replicas(int group, List<Integer> nodes, View view) {
    return StoreScenario.started(view, ReplicaGroup.nameOf(group), nodes).stream()
        .map(Replica::status);
  }
}
