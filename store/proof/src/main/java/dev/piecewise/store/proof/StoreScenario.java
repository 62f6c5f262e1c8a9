package dev.piecewise.store.proof;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.model.LogPieces;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.RecoveryPointCheck;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.model.ShardPieces;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.contracts.table.model.TableContents;
import dev.piecewise.store.contracts.table.model.TablePieces;
import dev.piecewise.store.coordinator.checks.CoordinatorPieces;
import dev.piecewise.store.coordinator.checks.DecisionValidityMonitor;
import dev.piecewise.store.participant.ClockPoll;
import dev.piecewise.store.participant.ParticipantSettings;
import dev.piecewise.store.participant.SplitTransfer;
import dev.piecewise.store.participant.checks.ParticipantPieces;
import dev.piecewise.store.participant.checks.ShardStates;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.checks.RaftInvariants;
import dev.piecewise.store.replication.checks.RaftPieces;
import dev.piecewise.store.table.checks.CheckpointMonitor;
import dev.piecewise.store.table.checks.RealTablePieces;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Three nodes, each with a coordinator and a replica of both of two shards, so that one crash hits
 * every layer at once. Everything is real, except perhaps the logs.
 */
enum StoreScenario {
  ALL_REAL,
  ON_LOG_MODELS,

  /** All real, and a leader may hold entries back from its understudy. */
  GATHERING,

  /** The control's large cluster: 32 shards on 6 nodes, three of which have clients. */
  LARGE,

  /** As large as the one that is benchmarked: 256 shards on 12 nodes. */
  HUGE;

  static final List<Integer> NODES = List.of(0, 1, 2);
  static final List<Ref<Store.Request>> COORDINATORS =
      NODES.stream().map(Store.COORDINATOR::at).toList();
  static final ShardMap MAP = ShardMap.even(List.of(NODES, List.of(1, 2, 0)));

  private static final ShardMap LARGE_MAP = spread(32, 6);
  private static final ShardMap HUGE_MAP = spread(256, 12);

  /** A node that never returns is, for safety, one that is slow to start. */
  static final Faults FAULTS =
      Faults.lossy().crashing(Crash.INTACT_DISK, Crash.EMPTY_DISK, Crash.OLDER_DISK);

  static final int COMMANDS_BETWEEN_SAVES = 3;

  /** A check with the plan's faults, within what this cluster is promised to survive. */
  Check check(String name, Piece subject, Piece clients) {
    Check check =
        Check.named(name)
            .of(subject)
            .faults(FAULTS)
            .invariant("nobody waits for nothing", ShardStates::nobodyWaitsForNothing)
            .invariant("the log hears only of durable positions", CheckpointMonitor::areTrue);
    return switch (this) {
      case ALL_REAL, GATHERING, LARGE, HUGE ->
          RaftInvariants.addTo(check, this::logsIn)
              .invariant("a replica holds what it claims to", AppliedLog::disksAreAsClaimed)
              .within(clients.watchedBy("repairs", SingleDamageAssumption::new))
              .damageOnlyWhen(
                  "the last damaged disk is repaired",
                  it -> SingleDamageAssumption.areDone(it, map()));
      case ON_LOG_MODELS -> check.within(clients);
    };
  }

  /** The store, with each layer held to its own promises, and only its coordinators showing. */
  Piece store() {
    Map<Boolean, List<ShardMap.Owner>> watched =
        map().owners().stream().collect(Collectors.partitioningBy(this::isWatched));
    Piece shards = shards(ParticipantPieces.TIGHT);
    if (!watched.get(false).isEmpty()) {
      shards =
          shards.and(
              UnmonitoredShards.of(
                  map(), watched.get(false), RealTablePieces.tiny(COMMANDS_BETWEEN_SAVES)));
    }
    return CoordinatorPieces.real(COORDINATORS, map(), CoordinatorPieces.PATIENT)
        .watchedBy("honest decisions", DecisionValidityMonitor::new)
        .and(ShardPieces.promising(shards, Map.of()))
        .hide(
            Shard.REPLICA,
            Shard.CLIENT,
            PeerShard.SHARD,
            Resharding.SHARD,
            SplitTransfer.PEER,
            ClockPoll.REPLICA,
            RecoveryPointCheck.SHARD,
            RecoveryPointCheck.FETCHER,
            Store.MAP_READER);
  }

  /** Those that requests go to. */
  Piece shards(ParticipantSettings participantSettings) {
    return map().owners().stream()
        .filter(this::isWatched)
        .map(it -> shard(it, participantSettings))
        .reduce(Piece::and)
        .orElseThrow();
  }

  private ShardMap map() {
    return switch (this) {
      case ALL_REAL, GATHERING, ON_LOG_MODELS -> MAP;
      case LARGE -> LARGE_MAP;
      case HUGE -> HUGE_MAP;
    };
  }

  static ShardMap spread(int shards, int nodes) {
    return ShardMap.even(
        IntStream.range(0, shards)
            .mapToObj(
                shard ->
                    List.of(
                        shard % nodes,
                        (shard + 1) % nodes,
                        (shard + Math.min(3, nodes - 1)) % nodes))
            .toList());
  }

  private List<List<Replica>> logsIn(View view) {
    return map().ranges().stream()
        .map(range -> started(view, range.owner().name(), range.owner().nodes()))
        .toList();
  }

  static List<Replica> started(View view, String log, List<Integer> nodes) {
    return nodes.stream()
        .map(node -> view.at(Log.REPLICA.at(node, log), Replica.class))
        .filter(replica -> replica != null && replica.hasStarted())
        .toList();
  }

  private Piece shard(ShardMap.Owner owner, ParticipantSettings participantSettings) {
    Piece log =
        this == ON_LOG_MODELS
            ? LogPieces.model(owner.name(), owner.nodes())
            : RaftPieces.real(
                owner.name(),
                owner.nodes(),
                List.of(),
                this == GATHERING ? RaftPieces.GATHERING : RaftPieces.TINY);
    Piece replicas =
        RealTablePieces.replicas(
            owner.name(), owner.nodes(), RealTablePieces.tiny(COMMANDS_BETWEEN_SAVES));
    Piece table =
        TablePieces.promising(
            RealTablePieces.stacked(
                replicas.watchedBy("claims to have saved", CheckpointMonitor::new),
                this == ON_LOG_MODELS ? log : watched(log, owner)),
            TableContents.EMPTY);
    return ParticipantPieces.real(map(), owner.shard(), participantSettings)
        .and(table)
        .hide(Table.REPLICA, Table.CLIENT);
  }

  private static Piece watched(Piece log, ShardMap.Owner owner) {
    return LogPieces.promising(log)
        .watchedBy("what was applied", () -> new AppliedLog(owner.name(), owner.nodes()));
  }

  /** A check has at most 30 monitors. The shards that no request goes to have only invariants. */
  private boolean isWatched(ShardMap.Owner owner) {
    return Stream.of(DigitWorkload.A, DigitWorkload.B, DigitWorkload.F)
        .anyMatch(key -> map().ownerOf(Slots.of(key)).equals(owner));
  }
}
