package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.VoteEvaluator;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One shard of a modelled {@link SplitLineage}: its slots, and the orders that it has been sent.
 */
final class ModelShard {
  final int shard;

  /** Every span that it has owned, the present one last. A deposed leader may name any of them. */
  final List<SlotRange> spans = new ArrayList<>();

  /** What it has handed over. */
  final List<ShardMap.Range> gifts = new ArrayList<>();

  /** Null while it owns nothing. A child starts with its parent's, and then ages by itself. */
  VoteEvaluator voteEvaluator;

  /** The deadlines that it has been asked to expire. */
  final SortedSet<Long> deadlines = new TreeSet<>();

  private final SortedMap<Long, Asked> moves = new TreeMap<>();
  private final NavigableMap<Long, Asked> splits = new TreeMap<>();
  private final Asked weighing = new Asked();

  /** No split up to this epoch can happen any more. */
  private long splitsClosed;

  /** An order, however many copies of it came. */
  private static final class Asked {
    /** Everyone who sent it, and whether they are owed an answer. */
    final SortedMap<Ref<Resharding.Report>, Boolean> directors =
        new TreeMap<>(ModelVote.ByName.INSTANCE);

    /** Null unless it is a split, and its order has come. */
    Resharding.Split split;

    boolean calledOff;

    Asked by(Ref<Resharding.Report> director) {
      directors.put(director, true);
      return this;
    }

    void offer(Actions actions, String name, Function<Context, Resharding.Report> report) {
      directors.forEach(
          (director, owed) ->
              FairnessActions.willIf(
                  owed,
                  actions,
                  "tell " + director + " " + name,
                  context -> {
                    directors.put(director, false);
                    context.send(director, report.apply(context));
                  }));
    }
  }

  ModelShard(int shard) {
    this.shard = shard;
  }

  boolean owns(int slot) {
    return !spans.isEmpty() && spans.getLast().contains(slot);
  }

  void take(Resharding.Move move) {
    moves.computeIfAbsent(move.epoch(), _ -> new Asked()).by(move.director());
  }

  void take(Resharding.Split split) {
    splits.computeIfAbsent(split.epoch(), _ -> new Asked()).by(split.director()).split = split;
  }

  void take(Resharding.CancelSplit off) {
    splits.computeIfAbsent(off.epoch(), _ -> new Asked()).by(off.director()).calledOff = true;
  }

  void take(Resharding.QuerySize querySize) {
    weighing.by(querySize.director());
  }

  /** Offers the answers, and {@code handOver} for each split that may happen now. */
  void offer(
      Actions actions,
      Consumer<ShardMap.Range> handOver,
      Function<Context, Resharding.Report> weight) {
    moves.forEach(
        (epoch, asked) ->
            asked.offer(actions, "of move " + epoch, _ -> new Resharding.Moved(shard, epoch)));
    weighing.offer(actions, "the weight of shard " + shard, weight);
    if (!spans.isEmpty()) {
      splits.forEach((epoch, asked) -> offerSplit(actions, epoch, asked, handOver));
    }
  }

  private void offerSplit(
      Actions actions, long epoch, Asked asked, Consumer<ShardMap.Range> handOver) {
    if (gifts.stream().anyMatch(gift -> gift.epoch() == epoch)) {
      asked.offer(actions, "of split " + epoch, _ -> new Resharding.SplitDone(shard, epoch));
      return;
    }
    boolean possible =
        asked.split != null && epoch > splitsClosed && spans.getLast().canSplitAt(asked.split.at());
    if (possible) {
      actions.will("hand over in split " + epoch, _ -> handOver.accept(give(asked.split)));
    }
    if (!possible || asked.calledOff || epoch < splits.lastKey()) {
      asked.offer(actions, "that split " + epoch + " is off", _ -> callOff(epoch));
    }
  }

  private ShardMap.Range give(Resharding.Split split) {
    SlotRange before = spans.getLast();
    splitsClosed = split.epoch();
    spans.add(before.below(split.at()));
    gifts.add(new ShardMap.Range(before.from(split.at()), split.child(), split.epoch()));
    return gifts.getLast();
  }

  private Resharding.Report callOff(long epoch) {
    splitsClosed = Math.max(splitsClosed, epoch);
    return new Resharding.SplitCancelled(shard, epoch);
  }
}
