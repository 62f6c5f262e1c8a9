package dev.piecewise.store.placement.checks;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.machine.Blueprint;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.placement.AutoSplitter;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A splitter asks for a useful split of every shard on its node that is too heavy, and of no other.
 */
final class AutoSplitterCheck {
  private static final int MOST_KEYS = 2;
  private static final int NODE = 0;

  /**
   * Each shard has as many keys as its id says. Those of shard 3 are all in its first slots, and
   * those of shard 5 share a hash tag. The last is heavy, but on another node.
   */
  private static final Topology TOPOLOGY =
      PlacementScenario.of(2, List.of(0), Stream.of(0, 0, 0, 0, 0, 0, 1).map(List::of).toList())
          .founding();

  private static final List<Integer> HEAVY = List.of(3, 4);

  private static final List<List<Bytes>> KEYS =
      IntStream.range(0, TOPOLOGY.shards().size()).mapToObj(AutoSplitterCheck::keysOf).toList();

  private AutoSplitterCheck() {}

  /** Stands for a node's shard, which tells its weight and its keys. */
  private static final class Scales implements Machine<Object> {
    @Override
    public void receive(Object request, Context context) {
      int shard = Integer.parseInt(context.self().name());
      SlotRange slots = slotsOf(shard);
      if (request instanceof Shard.Scan scan) {
        long end = ScanCursors.startOf(slots.last() + 1);
        context.send(scan.client(), new Shard.Keys(scan.attempt(), KEYS.get(shard), end));
      } else {
        var sizeReport = new Resharding.SizeReport(shard, NODE, Optional.of(slots), shard, 0);
        context.send(((Resharding.QuerySize) request).director(), sizeReport);
      }
    }
  }

  /** Stands for the node's host, which tells of the topology and takes the requests. */
  private static final class Desk implements Machine<Placement.Ask> {
    private final TreeMap<Long, Integer> shardById = new TreeMap<>();

    @Override
    public void start(Context context) {
      context.send(Placement.WATCHER.at(NODE), TOPOLOGY);
    }

    @Override
    public void receive(Placement.Ask ask, Context context) {
      var split = (TopologyChange.Split) ask.change();
      Require.ofSender(HEAVY.contains(split.shard()), "only a heavy shard is split");
      int at = split.at().orElseThrow();
      List<Bytes> keys = KEYS.get(split.shard());
      long below = keys.stream().filter(key -> Slots.of(key) < at).count();
      Require.ofSender(
          4 * Math.min(below, keys.size() - below) >= keys.size(),
          "each side has a quarter of the keys");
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
            .bind(_ -> new Scales(), Resharding.SHARD, Shard.REPLICA)
            .start(Placement.DESK.at(NODE));
    for (ShardMap.Owner shard : TOPOLOGY.map().owners()) {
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
        .reachesMark("large shard has no useful cut")
        .search(Search.deep(Bounds.standard(), 20, 100));
  }

  private static List<Bytes> keysOf(int shard) {
    SlotRange slots = slotsOf(shard);
    SlotRange used = shard == 3 ? slots.below(slots.first() + 100) : slots;
    List<String> tags =
        Stream.iterate(0, it -> it + 1)
            .map(it -> "{" + it + "}")
            .filter(tag -> used.contains(Slots.of(Bytes.of(tag))))
            .limit(shard)
            .toList();
    return IntStream.range(0, shard)
        .mapToObj(index -> Bytes.of(tags.get(shard == 5 ? 0 : index) + index))
        .sorted(Comparator.comparing(ScanCursors::of))
        .toList();
  }

  private static SlotRange slotsOf(int shard) {
    return TOPOLOGY.map().slotsOf(shard).getFirst();
  }
}
