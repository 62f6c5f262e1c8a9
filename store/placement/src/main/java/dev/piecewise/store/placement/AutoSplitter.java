package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.SlotRange;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Asks, as an operator would, for the split of any shard that its node leads and that has too many
 * keys. It names the slot, so asking twice, or on a stale weight, splits once.
 */
public final class AutoSplitter implements Machine<Object> {
  /** What a splitter serves, the main interface first. */
  public static final List<Interface<?>> INTERFACES =
      List.of(Placement.WATCHER, Resharding.DIRECTOR, Placement.CLIENT);

  /** An id keeps its outcome, so a split that was refused is tried again only under a new one. */
  private static final int ROUNDS_WITH_ONE_ID = 60;

  private record Round() {}

  private final long mostKeys;
  private final Duration period;
  private List<Integer> shards = List.of();
  private long rounds;

  public AutoSplitter(long mostKeys, Duration period) {
    this.mostKeys = mostKeys;
    this.period = period;
  }

  /** Keys are hashed to slots, so half of the slots have about half of the keys. */
  static int middleOf(SlotRange slots) {
    return slots.first() + (slots.last() - slots.first() + 1) / 2;
  }

  @Override
  public void start(Context context) {
    context.setTimer(new Round(), period);
  }

  @Override
  public void receive(Object message, Context context) {
    switch (message) {
      case Topology topology ->
          shards =
              topology.shards().stream()
                  .filter(shard -> shard.members().contains(context.self().node()))
                  .map(ReplicaGroup::id)
                  .toList();
      case Resharding.SizeReport sizeReport when sizeReport.keys() > mostKeys ->
          sizeReport.slots().ifPresent(slots -> split(sizeReport.shard(), slots, context));
      case Resharding.SizeReport _, Placement.Answer _ -> {}
      default -> throw new UnexpectedInput("a splitter does not take " + message);
    }
  }

  @Override
  public void remind(Object reminder, Context context) {
    rounds++;
    var querySize = new Resharding.QuerySize(context.self(Resharding.DIRECTOR));
    shards.forEach(shard -> context.send(Resharding.at(context.self().node(), shard), querySize));
    context.setTimer(reminder, period);
  }

  private void split(int shard, SlotRange slots, Context context) {
    int at = middleOf(slots);
    if (slots.canSplitAt(at)) {
      long turn = rounds / ROUNDS_WITH_ONE_ID;
      long id = context.incarnation() ^ (turn << 48 | (long) shard << 16 | at);
      var change = new TopologyChange.Split(shard, Optional.of(at));
      context.send(
          Placement.DESK.at(context.self().node()),
          new Placement.Ask(id, change, context.self(Placement.CLIENT)));
    }
  }
}
