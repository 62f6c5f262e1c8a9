package dev.piecewise.store.proof;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Piece;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.model.Logs;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.model.Shards;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.contracts.table.model.Contents;
import dev.piecewise.store.contracts.table.model.Tables;
import dev.piecewise.store.coordinator.checks.Coordinators;
import dev.piecewise.store.participant.Handover;
import dev.piecewise.store.participant.checks.Participants;
import dev.piecewise.store.replication.checks.Replicas;
import dev.piecewise.store.table.checks.RealTables;
import java.util.List;
import java.util.Map;

/**
 * Three nodes, each with a coordinator and a replica of both of two shards, so that one crash hits
 * every layer at once. Everything is real, except perhaps the logs.
 */
enum Cluster {
  ALL_REAL,
  ON_LOG_MODELS;

  static final List<Integer> NODES = List.of(0, 1, 2);
  static final List<Ref<Store.Request>> COORDINATORS =
      NODES.stream().map(Store.COORDINATOR::at).toList();
  static final ShardMap MAP = ShardMap.even(List.of(NODES, List.of(1, 2, 0)));

  /** A node that never returns is, for safety, one that is slow to start. */
  static final Faults FAULTS =
      Faults.lossy().crashing(Crash.INTACT_DISK, Crash.EMPTY_DISK, Crash.OLDER_DISK);

  private static final int COMMANDS_BETWEEN_SAVES = 3;

  /** A check with the plan's faults, within what this cluster is promised to survive. */
  Check check(String name, Piece subject, Piece clients) {
    Check check = Check.named(name).of(subject).faults(FAULTS);
    return switch (this) {
      case ALL_REAL ->
          check
              .within(clients.watchedBy("repairs", Repairs::new))
              .damageOnlyWhen("the last damaged disk is repaired", it -> Repairs.areDone(it, MAP));
      case ON_LOG_MODELS -> check.within(clients);
    };
  }

  /** The store, with each layer held to its own promises, and only its coordinators showing. */
  Piece store() {
    Piece shards = MAP.owners().stream().map(this::shard).reduce(Piece::and).orElseThrow();
    return Coordinators.real(COORDINATORS, MAP, Coordinators.PATIENT)
        .and(Shards.promising(shards, Map.of()))
        .hide(
            Shard.REPLICA,
            Shard.CLIENT,
            Fellow.SHARD,
            Resharding.SHARD,
            Handover.PEER,
            Store.MAP_READER);
  }

  private Piece shard(ShardMap.Owner owner) {
    Piece log =
        switch (this) {
          case ALL_REAL -> Logs.promising(Replicas.real(owner.name(), owner.nodes()));
          case ON_LOG_MODELS -> Logs.model(owner.name(), owner.nodes());
        };
    Piece replicas =
        RealTables.replicas(owner.name(), owner.nodes(), RealTables.tiny(COMMANDS_BETWEEN_SAVES));
    return Participants.real(MAP, owner.shard(), Participants.TIGHT)
        .and(Tables.promising(RealTables.stacked(replicas, log), Contents.EMPTY))
        .hide(Table.REPLICA, Table.CLIENT);
  }
}
