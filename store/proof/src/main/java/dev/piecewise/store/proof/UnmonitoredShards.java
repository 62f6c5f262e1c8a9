package dev.piecewise.store.proof;

import dev.piecewise.checker.Piece;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.RecoveryPointCheck;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.participant.ClockPoll;
import dev.piecewise.store.participant.FollowerRelay;
import dev.piecewise.store.participant.Participant;
import dev.piecewise.store.participant.SplitTransfer;
import dev.piecewise.store.participant.checks.ParticipantPieces;
import dev.piecewise.store.replication.Raft;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.Replication;
import dev.piecewise.store.replication.ReplicationSettings;
import dev.piecewise.store.replication.checks.RaftPieces;
import dev.piecewise.store.table.TableSettings;
import dev.piecewise.store.table.checks.RealTablePieces;
import java.util.List;
import java.util.function.Function;

/**
 * The shards of a large cluster that have no monitors of their own, as one piece for each layer. To
 * compose hundreds of pieces would take every check's start twenty seconds.
 */
final class UnmonitoredShards {
  private UnmonitoredShards() {}

  static Piece of(ShardMap map, List<ShardMap.Owner> shards, TableSettings settings) {
    Piece logs = logs(Replica::withoutOwner);
    Piece tables = RealTablePieces.replicas("", List.of(), settings);
    Piece participants = participants(map);
    for (ShardMap.Owner shard : shards) {
      for (int node : shard.nodes()) {
        logs =
            logs.startOn(
                Log.REPLICA.at(node, shard.name()), Replication.foundingRows(shard.nodes()));
        tables = tables.start(Table.REPLICA.at(node, shard.name()));
        participants = participants.start(Shard.at(node, shard.shard()));
      }
    }
    return participants
        .and(RealTablePieces.stacked(tables, logs.hide(Raft.PEER)))
        .hide(Table.REPLICA, Table.CLIENT);
  }

  /** The replicas of any log. None is started. */
  static Piece logs(Function<ReplicationSettings, Replica> replica) {
    return Piece.real("replication")
        .bind(_ -> replica.apply(RaftPieces.TINY), Log.REPLICA, Raft.PEER);
  }

  /** The participants of any shard. None is started. */
  static Piece participants(ShardMap map) {
    return Piece.real("participant")
        .bind(
            self -> new Participant(map, ReplicaGroup.idOf(self.name()), ParticipantPieces.TIGHT),
            Shard.REPLICA,
            PeerShard.SHARD,
            Resharding.SHARD,
            SplitTransfer.PEER,
            ClockPoll.REPLICA,
            FollowerRelay.REPLICA,
            RecoveryPointCheck.SHARD,
            Table.CLIENT);
  }
}
