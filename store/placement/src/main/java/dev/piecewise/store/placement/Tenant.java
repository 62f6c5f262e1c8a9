package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.Origin;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.contracts.placement.Tenancy;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import java.util.List;

/** Creates the three machines of one replica, and lasts as long as they do. */
public final class Tenant implements Machine<Object> {
  /** What a tenant serves, the main interface first. */
  public static final List<Interface<?>> INTERFACES = List.of(Tenancy.TENANT, Log.OWNER);

  private boolean leaving;

  /** Each is created before the one that speaks to it first. */
  @Override
  public void start(Context context) {
    String name = context.self().name();
    if (isShard(context)) {
      context.create(Shard.REPLICA, name);
    } else {
      context.create(Post.DIRECTORY, name);
    }
    context.create(Log.REPLICA, name);
    context.create(Table.REPLICA, name);
  }

  @Override
  public void receive(Object message, Context context) {
    switch (message) {
      case Tenancy.Found(List<Integer> members) ->
          context.send(context.self(Log.REPLICA), new Log.Found(members));
      case Tenancy.Routes(ShardMap map) -> {
        if (isShard(context)) {
          context.send(context.self(Resharding.SHARD), new Resharding.Chart(map));
        }
      }
      case Tenancy.Listed(long membersEpoch, List<Integer> hosts) ->
          context.send(context.self(Log.REPLICA), new Log.Listed(membersEpoch, hosts));
      case Tenancy.Leave(boolean abandoned) -> {
        leaving = true;
        context.send(context.self(Log.REPLICA), new Log.Retire(abandoned));
      }
      case Log.Estranged() -> tellHost(new Tenancy.Estranged(groupOf(context)), context);
      case Log.Uncorroborated(var cited) ->
          tellHost(new Tenancy.Uncorroborated(groupOf(context), cited), context);
      case Log.Holds(var place, int asker) ->
          context.send(Post.HOST.at(asker), new Post.Holds(place, context.self().node()));
      case Log.Resuming(var reach) -> tellHost(new Tenancy.Resuming(reach), context);
      case Log.Objections it ->
          context.send(
              Post.HOST.at(it.node()),
              new Post.Objections(
                  it.shards(),
                  it.trusted(),
                  it.term(),
                  it.reigning(),
                  groupOf(context),
                  context.self().node(),
                  it.round()));
      case Log.Resumed(List<Origin> origins) -> {
        if (!isShard(context) && !leaving) {
          context.send(context.self(Post.DIRECTORY), new Post.Resumed(origins));
        }
      }
      case Log.Erased() -> {
        tellHost(new Tenancy.Left(groupOf(context)), context);
        context.stop();
      }
      default -> throw new UnexpectedInput("a tenant does not take " + message);
    }
  }

  private static boolean isShard(Context context) {
    return groupOf(context) != Group.DIRECTORY;
  }

  private static int groupOf(Context context) {
    return Group.idOf(context.self().name());
  }

  private static void tellHost(Tenancy.ToLandlord message, Context context) {
    context.send(Tenancy.LANDLORD.at(context.self().node()), message);
  }
}
