package dev.piecewise.store.proof;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.placement.Change;
import dev.piecewise.store.contracts.placement.Change.Move;
import dev.piecewise.store.contracts.placement.Change.Split;
import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.model.AnyOperator;
import dev.piecewise.store.contracts.placement.model.Placements;
import dev.piecewise.store.contracts.placement.model.TrueCharts;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.model.Shards;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.contracts.store.model.AnyClient;
import dev.piecewise.store.contracts.store.model.StorePieces;
import dev.piecewise.store.coordinator.Coordinator;
import dev.piecewise.store.coordinator.checks.Coordinators;
import dev.piecewise.store.participant.Participant;
import dev.piecewise.store.participant.checks.Books;
import dev.piecewise.store.placement.PlacementSettings;
import dev.piecewise.store.placement.Tenant;
import dev.piecewise.store.placement.checks.HonestHosts;
import dev.piecewise.store.placement.checks.Sites;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.Replication;
import dev.piecewise.store.replication.checks.Invariants;
import dev.piecewise.store.table.checks.RealTables;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The whole store while it reshards, with no model in it. Only hosts and coordinators start with
 * their nodes: every log, table, participant and directory is created by a host, and retired by it.
 */
final class Resharded {
  static final Sites SITES = Sites.of(4, Cluster.NODES, List.of(Cluster.NODES, List.of(1, 2, 3)));
  private static final int MOST_SHARDS = 6;
  static final Bounds STORM =
      Bounds.standard().crashes(3).damagedDisks(2).duplicates(100).mishaps(8).inFlight(120);

  /** The first split parts two of the workload's keys. A node loses a shard and gets it back. */
  private static final List<Change> CHANGES =
      List.of(
          new Split(0, Optional.of(Math.max(Slots.of(Tallies.B), Slots.of(Tallies.F)))),
          new Move(1, List.of(0, 2, 3)),
          new Move(2, List.of(3, 1, 2)),
          new Move(1, List.of(1, 0, 3)),
          new Move(Group.DIRECTORY, List.of(3, 0, 1)),
          new Split(1, Optional.empty()));

  private Resharded() {}

  static List<Check> checks() {
    return List.of(
        promises("store.resharding", Sites.CALM).search(Search.deep(STORM, 12, 20_000)),
        withInvariants(promises("whole.resharding", Sites.RESTLESS))
            .reachesMark("repair begun")
            .search(Search.deep(STORM, 12, 20_000))
            .control(),
        progress("store.tidy-resharding").search(Search.deep(STORM, 12, 4_000)),
        withInvariants(progress("whole.resharding-progress"))
            .reachesMark("shard split", "shard moved")
            .search(Search.deep(STORM, 12, 5_000))
            .control());
  }

  private static Check withInvariants(Check check) {
    return Invariants.addTo(check, Resharded::logsIn)
        .invariant("nobody waits for nothing", Books::nobodyWaitsForNothing);
  }

  /** Only groups at rest: while members change, those that have left hold what they please. */
  private static List<List<Replica>> logsIn(View view) {
    return view.only(TrueCharts.class).latest().groups().stream()
        .filter(group -> group.task().isEmpty())
        .map(group -> Cluster.started(view, Group.nameOf(group.id()), group.members()))
        .toList();
  }

  private static Check promises(String name, PlacementSettings.Patience patience) {
    return check(name, Sites.showingOnly(Placement.DESK, store(SITES, patience).and(clients())))
        .refines(Placements.model(SITES.founding(), SITES.replicas()))
        .reaches(
            "after a crash and three changes, a read finds four transactions",
            view ->
                view.crashes() >= 1
                    && view.only(AnyOperator.class).outcomes().size() >= 3
                    && view.only(ServicePromises.class).mostFound() >= 4)
        .reachesMark("shard split", "shard moved", "directory moved", "replica erased");
  }

  private static Check progress(String name) {
    return check(name, store(SITES, Sites.CALM).and(clients()))
        .patience(100_000)
        .finishes(
            "every change and request has its outcome, and each node runs just its replicas",
            view ->
                SITES.isSettled(view)
                    && view.all(AnyClient.class).stream().allMatch(it -> it.unanswered() == 0))
        .finishes("surplus replicas have stopped, and the rest know the map", Resharded::isTidy)
        .reachesMark("replica erased");
  }

  private static boolean isTidy(View view) {
    if (!SITES.isSettled(view)) {
      return false;
    }
    Chart chart = view.only(TrueCharts.class).latest();
    int replicas = chart.groups().stream().mapToInt(group -> group.members().size()).sum();
    return view.all(Tenant.class).size() == replicas
        && Stream.concat(
                view.all(Participant.class).stream().map(Participant::map),
                view.all(Coordinator.class).stream().map(Coordinator::map))
            .allMatch(known -> known.with(chart.map()).equals(known));
  }

  private static Check check(String name, Piece subject) {
    return Check.named(name)
        .of(subject)
        .within(
            Placements.anyOperator(SITES.nodes(), CHANGES, 2).watchedBy("repairs", Repairs::new))
        .faults(Cluster.FAULTS)
        .damageOnlyWhen(
            "the last damaged disk is repaired",
            view -> Repairs.areDone(view, view.only(TrueCharts.class).latest()));
  }

  private static Piece clients() {
    return StorePieces.anyClients(Cluster.COORDINATORS, Tallies.commands(), 2, true);
  }

  /** With these replicas for its logs, and with no search yet. */
  static Check onLogs(String name, Piece replicas, UnaryOperator<Piece> watch) {
    return check(name, watch.apply(store(SITES, Sites.CALM, replicas)).and(clients()));
  }

  static Piece store(Sites sites, PlacementSettings.Patience patience) {
    return store(sites, patience, Bystanders.logs(Replica::new));
  }

  private static Piece store(Sites sites, PlacementSettings.Patience patience, Piece replicas) {
    Piece coordinators =
        Coordinators.real(Cluster.COORDINATORS, sites.founding().map(), Coordinators.PATIENT);
    Piece all =
        sites
            .placementWithTenants(patience, Resharded::readersOn)
            .and(Sites.nobodyWatching())
            .and(Shards.promising(participants(sites), Map.of()))
            .and(tables())
            .and(logs(sites, replicas))
            .and(
                StorePieces.promising(coordinators, false)
                    .watchedBy("the service's promises", ServicePromises::new));
    return Placements.promising(all, sites.founding()).watchedBy("honest hosts", HonestHosts::new);
  }

  private static List<Ref<ShardMap>> readersOn(int node) {
    return Cluster.NODES.contains(node) ? List.of(Store.MAP_READER.at(node)) : List.of();
  }

  private static Piece participants(Sites sites) {
    Piece piece = Bystanders.participants(sites.founding().map());
    for (int shard = 0; shard < MOST_SHARDS; shard++) {
      for (int node : sites.nodes()) {
        piece = piece.reserve(Shard.at(node, shard), Map.of());
      }
    }
    return piece;
  }

  private static Piece tables() {
    return RealTables.replicas("", List.of(), RealTables.tiny(3));
  }

  private static Piece logs(Sites sites, Piece replicas) {
    Piece piece = replicas;
    for (Group group : sites.founding().groups()) {
      for (int node : group.members()) {
        piece =
            piece.reserve(
                Log.REPLICA.at(node, Group.nameOf(group.id())),
                Replication.foundingRows(group.members()));
      }
    }
    return piece;
  }
}
