package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.SlotRange;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Asks, as an operator would, for the split of any shard that its node leads and that has too many
 * keys. A {@link SlotCensus} finds the slot. It names that, so asking twice, or on a stale weight,
 * splits once.
 */
public final class AutoSplitter implements Machine<Object> {
  /** What a splitter serves, the main interface first. */
  public static final List<Interface<?>> INTERFACES =
      List.of(Placement.WATCHER, Resharding.DIRECTOR, Placement.CLIENT, Shard.CLIENT);

  /** An id keeps its outcome, so a split that was refused is tried again only under a new one. */
  private static final int ROUNDS_WITH_ONE_ID = 60;

  /** No split makes a shard with less than one part in so many of the limit. */
  private static final int SMALLEST_SHARE = 8;

  private record Round() {}

  /** A census of a shard that had so many keys. Only a reply to its last scan counts. */
  private record Survey(SlotCensus census, long keys, AttemptId lastScan) {}

  private final long mostKeys;
  private final Duration period;
  private List<Integer> shards = List.of();
  private final TreeMap<Integer, Survey> surveys = new TreeMap<>();
  private long rounds;
  private long scans;

  public AutoSplitter(long mostKeys, Duration period) {
    this.mostKeys = mostKeys;
    this.period = period;
  }

  /**
   * Keys are hashed to slots, so half of the slots have about half of the keys, but for large hash
   * tags.
   */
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
      case Topology topology -> {
        shards =
            topology.shards().stream()
                .filter(shard -> shard.members().contains(context.self().node()))
                .map(ReplicaGroup::id)
                .toList();
        surveys.keySet().retainAll(shards);
      }
      case Resharding.SizeReport sizeReport when sizeReport.keys() > mostKeys ->
          sizeReport
              .slots()
              .ifPresent(slots -> weigh(sizeReport.shard(), slots, sizeReport.keys(), context));
      case Shard.Keys page -> count(page, context);
      case Resharding.SizeReport _, Placement.Answer _, Shard.Reply _ -> {}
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

  /** A census is taken again only once the shard has changed enough to give another cut. */
  private void weigh(int shard, SlotRange slots, long keys, Context context) {
    Survey survey = surveys.get(shard);
    if (survey == null
        || !survey.census().slots().equals(slots)
        || (survey.census().isDone() && Math.abs(keys - survey.keys()) > keys / SMALLEST_SHARE)) {
      goOn(shard, new SlotCensus(slots), keys, context);
    } else {
      goOn(shard, survey.census(), survey.keys(), context);
    }
  }

  private void count(Shard.Keys page, Context context) {
    for (int shard : shards) {
      Survey survey = surveys.get(shard);
      if (survey != null && survey.lastScan().equals(page.attempt()) && !survey.census().isDone()) {
        survey.census().add(page.keys(), page.next());
        goOn(shard, survey.census(), survey.keys(), context);
      }
    }
  }

  private void goOn(int shard, SlotCensus census, long keys, Context context) {
    var scan = new AttemptId(0, context.incarnation(), ++scans);
    surveys.put(shard, new Survey(census, keys, scan));
    if (census.isDone()) {
      census
          .cut(Math.ceilDiv(mostKeys, SMALLEST_SHARE))
          .ifPresentOrElse(
              at -> split(shard, at, context), () -> context.mark("large shard has no useful cut"));
    } else {
      context.send(
          Shard.at(context.self().node(), shard),
          new Shard.Scan(scan, census.cursor(), SlotCensus.PAGE_KEYS, context.self(Shard.CLIENT)));
    }
  }

  private void split(int shard, int at, Context context) {
    long turn = rounds / ROUNDS_WITH_ONE_ID;
    long id = context.incarnation() ^ (turn << 48 | (long) shard << 16 | at);
    var change = new TopologyChange.Split(shard, Optional.of(at));
    context.send(
        Placement.DESK.at(context.self().node()),
        new Placement.Ask(id, change, context.self(Placement.CLIENT)));
  }
}
