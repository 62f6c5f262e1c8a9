package dev.piecewise.store.proof;

import dev.piecewise.checker.Piece;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.shard.Reconciliation;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.participant.RecoveryPointFetcher;
import dev.piecewise.store.participant.checks.ParticipantPieces;
import dev.piecewise.store.replication.Replication;
import dev.piecewise.store.replication.checks.RaftPieces;
import dev.piecewise.store.table.TableSettings;
import dev.piecewise.store.table.checks.RealTablePieces;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The shards of a large cluster that have no monitors of their own, as one piece for each layer. To
 * compose hundreds of pieces would take every check's start twenty seconds.
 */
final class UnmonitoredShards {
  private UnmonitoredShards() {}

  static Piece of(ShardMap map, List<ShardMap.Owner> shards, TableSettings settings) {
    return of(map, shards, settings, logs -> logs, tables -> tables);
  }

  /** The same, with a chance to attach monitors to all logs together, and to all tables on them. */
  static Piece of(
      ShardMap map,
      List<ShardMap.Owner> shards,
      TableSettings settings,
      UnaryOperator<Piece> watchLogs,
      UnaryOperator<Piece> watchTables) {
    Piece logs = RaftPieces.unstarted(RaftPieces.TINY);
    Piece tables = RealTablePieces.replicas("", List.of(), settings);
    Piece participants =
        ParticipantPieces.unstarted(map, ParticipantPieces.TIGHT, RecoveryPointFetcher.NAME);
    for (ShardMap.Owner shard : shards) {
      for (int node : shard.nodes()) {
        logs =
            logs.startOn(
                Log.REPLICA.at(node, shard.name()), Replication.foundingRows(shard.nodes()));
        tables = tables.start(Table.REPLICA.at(node, shard.name()));
        participants = participants.start(Shard.at(node, shard.shard()));
      }
    }
    List<Integer> nodes = shards.stream().flatMap(it -> it.nodes().stream()).distinct().toList();
    return participants
        .and(ParticipantPieces.fetchers(nodes, RecoveryPointFetcher.NAME))
        .and(
            watchTables.apply(
                RealTablePieces.stacked(tables, watchLogs.apply(RaftPieces.owned(logs)))))
        .hide(Table.REPLICA, Table.CLIENT, Reconciliation.SHARD, Backup.SHARD);
  }
}
