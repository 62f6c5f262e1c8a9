package dev.piecewise.store.node;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.Node;
import dev.piecewise.runtime.NodeObserver;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.coordinator.Coordinator;
import dev.piecewise.store.coordinator.Forwarding;
import dev.piecewise.store.coordinator.ShardAdviser;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** Runs a {@link ShardAdviser} for each shard that this node leads, unless the cluster is small. */
final class ShardAdvisers implements NodeObserver {
  /** By the shard's name. Each is its own lock. */
  private final Map<String, ShardAdviser> advisers = new ConcurrentHashMap<>();

  /** Null while the cluster is small. */
  private volatile Function<String, ShardAdviser> newAdviser;

  void start(Node node, List<Ref<Store.Request>> coordinators) {
    Supplier<ShardMap> map =
        () -> node.inspectNow(coordinators.getFirst(), Coordinator.class).orElseThrow().map();
    node.attach(
        coordinators.getFirst(),
        _ -> timer(coordinators, map, () -> node.heard().size()),
        Store.CLIENT);
  }

  /** The machine that has them advise. Takes the first coordinator's map, and the peers heard. */
  Machine<Store.Reply> timer(
      List<Ref<Store.Request>> coordinators, Supplier<ShardMap> map, IntSupplier heard) {
    return new Timer(coordinators, map, heard);
  }

  @Override
  public void observe(Object subject, Object event) {
    Function<String, ShardAdviser> factory = newAdviser;
    if (factory != null && subject instanceof Ref<?> shard && event instanceof Shard.Request it) {
      ShardAdviser adviser = advisers.computeIfAbsent(shard.name(), factory);
      synchronized (adviser) {
        adviser.count(it);
      }
    }
  }

  /** An adapter on the first coordinator's thread. Nothing is sent to it. */
  private final class Timer implements Machine<Store.Reply> {
    private enum Reminder {
      ADVISE
    }

    private final Supplier<ShardMap> currentMap;
    private final IntSupplier heard;
    private final Ref<Store.Request> coordinator;
    private final int loops;

    Timer(List<Ref<Store.Request>> coordinators, Supplier<ShardMap> currentMap, IntSupplier heard) {
      this.currentMap = currentMap;
      this.heard = heard;
      this.coordinator = coordinators.getFirst();
      this.loops = coordinators.size();
    }

    @Override
    public void start(Context context) {
      context.setTimer(Reminder.ADVISE, ShardAdviser.PERIOD);
    }

    @Override
    public void receive(Store.Reply message, Context context) {}

    @Override
    public void remind(Object reminder, Context context) {
      start(context);
      ShardMap map = currentMap.get();
      boolean isLarge = Math.max(map.nodeCount(), heard.getAsInt()) > ShardAdviser.FEW_NODES;
      newAdviser = isLarge ? this::adviserOf : null;
      for (ShardAdviser adviser : advisers.values()) {
        synchronized (adviser) {
          adviser.advise(map, context::send);
        }
      }
    }

    private ShardAdviser adviserOf(String shard) {
      return new ShardAdviser(
          ReplicaGroup.idOf(shard), loops, coordinator.as(Forwarding.COORDINATOR));
    }
  }
}
