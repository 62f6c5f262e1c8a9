package dev.piecewise.store.node;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.Node;
import dev.piecewise.runtime.Uptime;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.coordinator.Coordinator;
import dev.piecewise.store.frontend.command.ClusterTime;
import dev.piecewise.store.participant.ClockPoll;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * An adapter that reads the clocks of a shard's replicas, for a {@link ClusterClock}. It turns to
 * another shard while fewer than two answer.
 */
final class ClockSampler implements Machine<ClockPoll.Message> {
  private static final Duration PERIOD = Duration.ofSeconds(2);

  /** While the node cannot tell the time, it refuses the commands that need it. */
  private static final Duration PERIOD_IN_NEED = Duration.ofMillis(50);

  private enum Reminder {
    POLL
  }

  private final Supplier<ShardMap> map;
  private final ClusterClock clock;
  private int turns;
  private int answers;

  private ClockSampler(Supplier<ShardMap> map, ClusterClock clock) {
    this.map = map;
    this.clock = clock;
  }

  /** Returns the time, for any thread. */
  static Supplier<Optional<ClusterTime>> start(Node node, Ref<Store.Request> coordinator) {
    var clock = new ClusterClock();
    node.attach(
        coordinator,
        _ ->
            new ClockSampler(
                () -> node.inspectNow(coordinator, Coordinator.class).orElseThrow().map(), clock),
        ClockPoll.REPLICA);
    return () -> clock.now(System.currentTimeMillis(), Uptime.SYSTEM.getAsLong());
  }

  @Override
  public void start(Context context) {
    context.soon(Reminder.POLL);
  }

  @Override
  public void remind(Object poll, Context context) {
    int self = context.self().node();
    List<ShardMap.Owner> shards =
        map.get().owners().stream().filter(it -> !it.nodes().equals(List.of(self))).toList();
    clock.setAlone(shards.isEmpty());
    if (!shards.isEmpty()) {
      turns += answers < 2 ? 1 : 0;
      answers = 0;
      ShardMap.Owner shard = shards.get(Math.floorMod(self + turns, shards.size()));
      var request = new ClockPoll.Request(context.self(ClockPoll.REPLICA), context.elapsedMillis());
      shard.nodes().stream()
          .filter(node -> node != self)
          .forEach(node -> context.send(ClockPoll.at(node, shard.shard()), request));
    }
    boolean knowsTime = clock.now(context.clockMillis(), context.elapsedMillis()).isPresent();
    context.setTimer(Reminder.POLL, knowsTime ? PERIOD : PERIOD_IN_NEED);
  }

  @Override
  public void receive(ClockPoll.Message message, Context context) {
    if (message instanceof ClockPoll.Reading(int node, long millis, long askedAt)) {
      answers++;
      clock.hear(node, millis, askedAt, context.elapsedMillis());
    }
  }
}
