package dev.piecewise.store.placement.checks;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.machine.Blueprint;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.placement.AutoSplitter;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A splitter asks for the halving of every shard on its node that is too heavy, and of no other.
 */
final class AutoSplitterCheck {
  private static final int MOST_KEYS = 2;
  private static final int NODE = 0;

  /** Each shard has as many keys as its id says. The last is heavy, but on another node. */
  private static final Topology CHART =
      PlacementScenario.of(2, List.of(0), Stream.of(0, 0, 0, 0, 0, 1).map(List::of).toList())
          .founding();

  private static final List<Integer> HEAVY = List.of(3, 4);

  private AutoSplitterCheck() {}

  /** Stands for a node's shard, which tells its weight. */
  private static final class Scales implements Machine<Resharding.Order> {
    @Override
    public void receive(Resharding.Order order, Context context) {
      int shard = Integer.parseInt(context.self().name());
      var sizeReport =
          new Resharding.SizeReport(shard, NODE, Optional.of(slotsOf(shard)), shard, 0);
      context.send(((Resharding.QuerySize) order).director(), sizeReport);
    }
  }

  /** Stands for the node's host, which tells of the topology and takes the requests. */
  private static final class Desk implements Machine<Placement.Ask> {
    private final TreeMap<Long, Integer> shardById = new TreeMap<>();

    @Override
    public void start(Context context) {
      context.send(Placement.WATCHER.at(NODE), CHART);
    }

    @Override
    public void receive(Placement.Ask ask, Context context) {
      var split = (TopologyChange.Split) ask.change();
      Require.ofSender(HEAVY.contains(split.shard()), "only a heavy shard is split");
      SlotRange slots = slotsOf(split.shard());
      int at = split.at().orElseThrow();
      Require.ofSender(
          Math.abs((at - slots.first()) - (slots.last() + 1 - at)) <= 1, "it is split in half");
      Integer before = shardById.put(ask.id(), split.shard());
      Require.ofSender(before == null || before == split.shard(), "an id names one change");
      if (context.chooseBoolean()) {
        context.send(ask.client(), new Placement.Answer(ask.id(), new ChangeOutcome.Done()));
      }
    }

    /** An id keeps its outcome, so a refusal would be for ever. */
    boolean hasHadEachUnderTwoIds() {
      return HEAVY.stream().allMatch(shard -> Collections.frequency(shardById.values(), shard) > 1);
    }
  }

  static Check check() {
    Piece node =
        Piece.model("any node")
            .bind(_ -> new Desk(), Placement.DESK)
            .bind(_ -> new Scales(), Resharding.SHARD)
            .start(Placement.DESK.at(NODE));
    for (ShardMap.Owner shard : CHART.map().owners()) {
      node = shard.nodes().contains(NODE) ? node.start(Resharding.at(NODE, shard.shard())) : node;
    }
    return Check.named("placement.splitter")
        .of(
            Piece.real("splitter")
                .bind(
                    new Blueprint(
                        AutoSplitter.INTERFACES,
                        _ -> new AutoSplitter(MOST_KEYS, Duration.ofSeconds(1))))
                .start(Placement.WATCHER.at(NODE)))
        .within(node)
        .faults(Faults.lossy())
        .patience(10_000)
        .finishes(
            "each heavy shard's split is asked for, and asked for anew",
            view -> view.all(Desk.class).stream().anyMatch(Desk::hasHadEachUnderTwoIds))
        .search(Search.deep(Bounds.standard(), 20, 100));
  }

  private static SlotRange slotsOf(int shard) {
    return CHART.map().slotsOf(shard).getFirst();
  }
}
