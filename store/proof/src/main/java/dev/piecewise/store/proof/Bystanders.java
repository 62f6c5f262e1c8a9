package dev.piecewise.store.proof;

import dev.piecewise.checker.Piece;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vouching;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.participant.ClockPoll;
import dev.piecewise.store.participant.Handover;
import dev.piecewise.store.participant.Participant;
import dev.piecewise.store.participant.Relay;
import dev.piecewise.store.participant.checks.Participants;
import dev.piecewise.store.replication.Raft;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.Replication;
import dev.piecewise.store.replication.ReplicationSettings;
import dev.piecewise.store.replication.checks.Replicas;
import dev.piecewise.store.table.TableSettings;
import dev.piecewise.store.table.checks.RealTables;
import java.util.List;
import java.util.function.Function;

/**
 * The shards of a large cluster that have no monitors of their own, as one piece for each layer. To
 * compose hundreds of pieces would take every check's start twenty seconds.
 */
final class Bystanders {
  private Bystanders() {}

  static Piece of(ShardMap map, List<ShardMap.Owner> shards, TableSettings settings) {
    Piece logs = logs(Replica::withoutOwner);
    Piece tables = RealTables.replicas("", List.of(), settings);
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
        .and(RealTables.stacked(tables, logs.hide(Raft.PEER)))
        .hide(Table.REPLICA, Table.CLIENT);
  }

  /** The replicas of any log. None is started. */
  static Piece logs(Function<ReplicationSettings, Replica> replica) {
    return Piece.real("replication")
        .bind(_ -> replica.apply(Replicas.TINY), Log.REPLICA, Raft.PEER);
  }

  /** The participants of any shard. None is started. */
  static Piece participants(ShardMap map) {
    return Piece.real("participant")
        .bind(
            self -> new Participant(map, Group.idOf(self.name()), Participants.TIGHT),
            Shard.REPLICA,
            Fellow.SHARD,
            Resharding.SHARD,
            Handover.PEER,
            ClockPoll.REPLICA,
            Relay.REPLICA,
            Vouching.SHARD,
            Table.CLIENT);
  }
}
