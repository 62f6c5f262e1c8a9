package dev.piecewise.store.proof;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.TopologyChange.Move;
import dev.piecewise.store.contracts.placement.TopologyChange.Split;
import dev.piecewise.store.contracts.placement.model.AnyOperator;
import dev.piecewise.store.contracts.placement.model.PlacementPieces;
import dev.piecewise.store.contracts.placement.model.TopologyAgreementMonitor;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.model.ShardPieces;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.contracts.store.model.AnyStoreClient;
import dev.piecewise.store.contracts.store.model.StorePieces;
import dev.piecewise.store.coordinator.Coordinator;
import dev.piecewise.store.coordinator.checks.CoordinatorPieces;
import dev.piecewise.store.participant.Participant;
import dev.piecewise.store.participant.RecoveryPointFetcher;
import dev.piecewise.store.participant.checks.ParticipantPieces;
import dev.piecewise.store.participant.checks.ShardStates;
import dev.piecewise.store.placement.PlacementSettings;
import dev.piecewise.store.placement.ReplicaSupervisor;
import dev.piecewise.store.placement.checks.NodeReadinessMonitor;
import dev.piecewise.store.placement.checks.PlacementScenario;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.Replication;
import dev.piecewise.store.replication.ReplicationSettings;
import dev.piecewise.store.replication.checks.RaftInvariants;
import dev.piecewise.store.replication.checks.RaftPieces;
import dev.piecewise.store.table.checks.RealTablePieces;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The whole store while it reshards, with no model in it. Only hosts and coordinators start with
 * their nodes: every log, table, participant and directory is created by a host, and retired by it.
 */
final class ReshardingChecks {
  static final PlacementScenario SITES =
      PlacementScenario.of(4, StoreScenario.NODES, List.of(StoreScenario.NODES, List.of(1, 2, 3)));
  private static final int MOST_SHARDS = 6;
  private static final PlacementSettings.Patience BALANCING =
      new PlacementSettings.Patience(12, 12, Optional.of(4), true);
  static final Bounds STORM =
      Bounds.standard().crashes(3).damagedDisks(2).duplicates(100).mishaps(8).inFlight(120);

  /** The first split parts two of the workload's keys. A node loses a shard and gets it back. */
  private static final List<TopologyChange> CHANGES =
      List.of(
          new Split(0, Optional.of(Math.max(Slots.of(DigitWorkload.B), Slots.of(DigitWorkload.F)))),
          new Move(1, List.of(0, 2, 3)),
          new Move(2, List.of(3, 1, 2)),
          new Move(1, List.of(1, 0, 3)),
          new Move(ReplicaGroup.DIRECTORY, List.of(3, 0, 1)),
          new Split(1, Optional.empty()));

  private ReshardingChecks() {}

  static List<Check> checks() {
    return List.of(
        promises("store.resharding", store(SITES, PlacementScenario.CALM))
            .reachesMark("newcomers caught up")
            .search(Search.deep(STORM, 40, 20_000)),
        promises("store.as-a-node.promises", asANode())
            .reachesMark("thinned a vote", "forgot votes")
            .search(Search.deep(STORM, 20, 20_000)),
        progress("store.as-a-node.progress", asANode()).search(Search.deep(STORM, 6, 12_000)),
        withInvariants(promises("whole.resharding", store(SITES, PlacementScenario.RESTLESS)))
            .reachesMark("repair begun")
            .search(Search.deep(STORM, 12, 20_000))
            .control(),
        positions().search(Search.deep(STORM, 12, 20_000)),
        progress("store.tidy-resharding", store(SITES, PlacementScenario.CALM))
            .search(Search.deep(STORM, 12, 4_000)),
        withInvariants(progress("whole.resharding-progress", store(SITES, PlacementScenario.CALM)))
            .reachesMark("shard split", "shard moved")
            .search(Search.deep(STORM, 12, 5_000))
            .control());
  }

  private static Piece asANode() {
    return store(SITES, BALANCING, StackSettings.COMPLETE).and(DiskGauge.on(SITES.nodes()));
  }

  private static Check withInvariants(Check check) {
    return RaftInvariants.addTo(check, ReshardingChecks::logsIn)
        .invariant("nobody waits for nothing", ShardStates::nobodyWaitsForNothing);
  }

  /** Only groups at rest: while members change, those that have left hold what they please. */
  private static List<List<Replica>> logsIn(View view) {
    return view.only(TopologyAgreementMonitor.class).latest().groups().stream()
        .filter(replicaGroup -> replicaGroup.task().isEmpty())
        .map(
            replicaGroup ->
                StoreScenario.started(
                    view, ReplicaGroup.nameOf(replicaGroup.id()), replicaGroup.members()))
        .toList();
  }

  private static Check promises(String name, Piece store) {
    return check(name, PlacementScenario.showingOnly(Placement.DESK, store.and(clients())))
        .refines(PlacementPieces.model(SITES.founding(), SITES.replicas()))
        .reaches(
            "after a crash and three changes, a read finds four transactions",
            view ->
                view.crashes() >= 1
                    && view.only(AnyOperator.class).outcomes().size() >= 3
                    && view.only(SerializabilityMonitor.class).mostFound() >= 4)
        .reachesMark("shard split", "shard moved", "directory moved", "replica erased");
  }

  private static Check positions() {
    Piece store =
        store(SITES, PlacementScenario.CALM).watchedBy("log positions", LogPositionMonitor::new);
    return LogPositionMonitor.addTo(check("store.log-positions", store.and(clients())));
  }

  private static Check progress(String name, Piece store) {
    return check(name, store.and(clients()))
        .patience(100_000)
        .finishes(
            "every change and request has its outcome, and each node runs just its replicas",
            view ->
                SITES.isSettled(view)
                    && view.all(AnyStoreClient.class).stream().allMatch(it -> it.unanswered() == 0))
        .finishes(
            "surplus replicas have stopped, and the rest know the map", ReshardingChecks::isTidy)
        .reachesMark("replica erased");
  }

  private static boolean isTidy(View view) {
    if (!SITES.isSettled(view)) {
      return false;
    }
    Topology topology = view.only(TopologyAgreementMonitor.class).latest();
    int replicas =
        topology.groups().stream().mapToInt(replicaGroup -> replicaGroup.members().size()).sum();
    return view.all(ReplicaSupervisor.class).size() == replicas
        && Stream.concat(
                view.all(Participant.class).stream().map(Participant::map),
                view.all(Coordinator.class).stream().map(Coordinator::map))
            .allMatch(known -> known.with(topology.map()).equals(known));
  }

  private static Check check(String name, Piece subject) {
    return Check.named(name)
        .of(subject)
        .within(
            PlacementPieces.anyOperator(SITES.nodes(), CHANGES, 2)
                .watchedBy("repairs", SingleDamageAssumption::new))
        .faults(StoreScenario.FAULTS)
        .damageOnlyWhen(
            "the last damaged disk is repaired",
            view ->
                SingleDamageAssumption.areDone(
                    view, view.only(TopologyAgreementMonitor.class).latest()));
  }

  private static Piece clients() {
    return StorePieces.anyClients(StoreScenario.COORDINATORS, DigitWorkload.commands(), 2, true);
  }

  static Piece store(PlacementScenario placementScenario, PlacementSettings.Patience patience) {
    return store(placementScenario, patience, StackSettings.SMALL);
  }

  static Piece store(
      PlacementScenario placementScenario,
      PlacementSettings.Patience patience,
      StackSettings settings) {
    Piece coordinators =
        CoordinatorPieces.real(
            StoreScenario.COORDINATORS, placementScenario.founding().map(), settings.coordinator());
    Piece all =
        placementScenario
            .placementWithTenants(patience, ReshardingChecks::readersOn)
            .and(PlacementScenario.nobodyWatching())
            .and(placementScenario.witness())
            .and(ShardPieces.promising(participants(placementScenario, settings), Map.of()))
            .and(belowParticipants(placementScenario, settings))
            .and(
                StorePieces.promising(coordinators, false)
                    .watchedBy("the service's promises", SerializabilityMonitor::new));
    return PlacementPieces.promising(all, placementScenario.founding())
        .watchedBy("honest hosts", NodeReadinessMonitor::new);
  }

  private static List<Ref<ShardMap>> readersOn(int node) {
    return StoreScenario.NODES.contains(node) ? List.of(Store.MAP_READER.at(node)) : List.of();
  }

  /** The machines that hosts create, with no monitor, and the fetcher of each node. */
  static Piece replicas(PlacementScenario placementScenario) {
    return participants(placementScenario, StackSettings.SMALL)
        .and(belowParticipants(placementScenario, StackSettings.SMALL));
  }

  private static Piece belowParticipants(
      PlacementScenario placementScenario, StackSettings settings) {
    return ParticipantPieces.fetchers(placementScenario.nodes(), RecoveryPointFetcher.NAME)
        .and(RealTablePieces.replicas("", List.of(), settings.table()))
        .and(logs(placementScenario, settings.log()));
  }

  private static Piece participants(PlacementScenario placementScenario, StackSettings settings) {
    Piece piece =
        ParticipantPieces.unstarted(
            placementScenario.founding().map(), settings.participant(), RecoveryPointFetcher.NAME);
    for (int shard = 0; shard < MOST_SHARDS; shard++) {
      for (int node : placementScenario.nodes()) {
        piece = piece.reserve(Shard.at(node, shard), Map.of());
      }
    }
    return piece;
  }

  private static Piece logs(PlacementScenario placementScenario, ReplicationSettings settings) {
    Piece piece = RaftPieces.unstarted(settings);
    for (ReplicaGroup replicaGroup : placementScenario.founding().groups()) {
      for (int node : replicaGroup.members()) {
        piece =
            piece.reserve(
                Log.REPLICA.at(node, ReplicaGroup.nameOf(replicaGroup.id())),
                Replication.foundingRows(replicaGroup.members()));
      }
    }
    return piece;
  }
}
