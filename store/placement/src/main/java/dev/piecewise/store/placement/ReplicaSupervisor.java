package dev.piecewise.store.placement;

import dev.piecewise.machine.Blueprint;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.RecoveryPoint;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.ReplicaLifecycle;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import java.util.List;

/** Creates the three machines of one replica, and lasts as long as they do. */
public final class ReplicaSupervisor implements Machine<Object> {
  /** What a supervisor serves, the main interface first. */
  public static final List<Interface<?>> INTERFACES = List.of(ReplicaLifecycle.TENANT, Log.OWNER);

  private boolean leaving;

  public static Blueprint blueprint() {
    return new Blueprint(INTERFACES, _ -> new ReplicaSupervisor());
  }

  /** Each is created before the one that speaks to it first. */
  @Override
  public void start(Context context) {
    String name = context.self().name();
    if (isShard(context)) {
      context.create(Shard.REPLICA, name);
    } else {
      context.create(DirectoryProtocol.DIRECTORY, name);
    }
    context.create(Log.REPLICA, name);
    context.create(Table.REPLICA, name);
  }

  @Override
  public void receive(Object message, Context context) {
    switch (message) {
      case ReplicaLifecycle.Bootstrap(List<Integer> members) ->
          context.send(context.self(Log.REPLICA), new Log.Bootstrap(members));
      case ReplicaLifecycle.ShardMapUpdate(ShardMap map) -> {
        if (isShard(context)) {
          context.send(context.self(Resharding.SHARD), new Resharding.ShardMapUpdate(map));
        }
      }
      case ReplicaLifecycle.DiskInDoubt(boolean isInDoubt) ->
          context.send(context.self(Log.REPLICA), new Log.DiskInDoubt(isInDoubt));
      case ReplicaLifecycle.TrustSince(long start) ->
          context.send(context.self(Log.REPLICA), new Log.TrustSince(start));
      case ReplicaLifecycle.DiskVouched(List<Integer> absent) ->
          context.send(context.self(Log.REPLICA), new Log.DiskVouched(absent));
      case ReplicaLifecycle.ListedInTopology it ->
          context.send(
              context.self(Log.REPLICA),
              new Log.ListedInTopology(it.membersEpoch(), it.hosts(), it.departures()));
      case ReplicaLifecycle.CatchUp(var members, long epoch) ->
          context.send(context.self(Log.REPLICA), new Log.CatchUp(members, epoch));
      case Log.CaughtUp(long epoch) ->
          context.send(
              DirectoryProtocol.HOST.at(context.self().node()),
              new DirectoryProtocol.CaughtUp(epoch));
      case ReplicaLifecycle.DiskRolledBack() ->
          context.send(context.self(Log.REPLICA), new Log.DiskRolledBack());
      case Log.RollbackStored() ->
          tellHost(new ReplicaLifecycle.RollbackStored(groupOf(context)), context);
      case ReplicaLifecycle.Leave(boolean abandoned) -> {
        leaving = true;
        context.send(context.self(Log.REPLICA), new Log.Retire(abandoned));
      }
      case Log.HistoryDiverged() ->
          tellHost(new ReplicaLifecycle.HistoryDiverged(groupOf(context)), context);
      case Log.DependenciesUnverified(var dependencies) ->
          tellHost(
              new ReplicaLifecycle.DependenciesUnverified(groupOf(context), dependencies), context);
      case Log.HeldPosition(var place, int asker) ->
          context.send(
              DirectoryProtocol.HOST.at(asker),
              new DirectoryProtocol.HeldPosition(place, context.self().node()));
      case Log.RollbackCheckNeeded(var logExtent) ->
          tellHost(new ReplicaLifecycle.RollbackCheckNeeded(logExtent), context);
      case Log.DeferredCheckNeeded(var logExtent, var unchecked) ->
          tellHost(new ReplicaLifecycle.DeferredCheckNeeded(logExtent, unchecked), context);
      case Log.RollbackCheckReply reply -> passOn(reply, context);
      case Log.RecoveredFromDisks(List<RecoveryPoint> origins) -> {
        if (!isShard(context) && !leaving) {
          context.send(
              context.self(DirectoryProtocol.DIRECTORY),
              new DirectoryProtocol.RecoveredFromDisks(origins));
        }
      }
      case Log.Erased() -> {
        tellHost(new ReplicaLifecycle.Left(groupOf(context)), context);
        context.stop();
      }
      default -> throw new UnexpectedInput("a tenant does not take " + message);
    }
  }

  /** For an excused member it answers as an empty disk would, which vouches for nothing. */
  private static void passOn(Log.RollbackCheckReply reply, Context context) {
    var asker = DirectoryProtocol.HOST.at(reply.node());
    int group = groupOf(context);
    context.send(
        asker,
        new DirectoryProtocol.RollbackCheckReply(
            reply.shards(),
            reply.trusted(),
            reply.term(),
            reply.leading(),
            group,
            context.self().node(),
            reply.round()));
    for (int member : reply.excused()) {
      context.send(
          asker,
          new DirectoryProtocol.RollbackCheckReply(
              List.of(), false, 0, false, group, member, reply.round()));
    }
  }

  private static boolean isShard(Context context) {
    return groupOf(context) != ReplicaGroup.DIRECTORY;
  }

  private static int groupOf(Context context) {
    return ReplicaGroup.idOf(context.self().name());
  }

  private static void tellHost(ReplicaLifecycle.ToNodeAgent message, Context context) {
    context.send(ReplicaLifecycle.LANDLORD.at(context.self().node()), message);
  }
}
