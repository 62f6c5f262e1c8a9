package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.SlotWatermarks;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * When a modelled lineage may forget a vote: only if no slot's owner can still be in doubt about
 * it. A seal takes effect here when it first shows, since refusing is allowed at any time anyway.
 */
final class ModelWatermarks {
  /** The watermarks that a shard might name: just above a stamp, or what a peer asked for. */
  private final SortedSet<Long> marks = new TreeSet<>();

  /** For each watermark, what each member was asked by whom, and whether it owes an answer. */
  private final SortedMap<Long, SortedMap<Integer, SortedMap<Ref<PeerShard.Message>, Boolean>>>
      askers = new TreeMap<>();

  /** Those of the askers who asked the dean. */
  private final SortedSet<Ref<PeerShard.Message>> advised =
      new TreeSet<>(ModelVote.ByName.INSTANCE);

  private final SlotWatermarks settled = new SlotWatermarks();
  private final SlotWatermarks sealed = new SlotWatermarks();

  void resume(InitialShardState initialShardState) {
    marks.addAll(
        List.of(initialShardState.marks().sealedBelow(), initialShardState.marks().votedBelow()));
    marks.add(initialShardState.marks().forgottenBelow());
    marks.addAll(initialShardState.marks().noted());
    marks.remove(0L);
    sealed.raise(initialShardState.slots(), initialShardState.marks().sealedBelow());
    settled.raise(SlotRange.ALL, initialShardState.marks().forgottenBelow());
  }

  void saw(AttemptId attemptId) {
    saw(attemptId.stamp() + 1);
  }

  void saw(long mark) {
    marks.add(mark);
  }

  void asked(ModelShard modelShard, PeerShard.Seal seal) {
    marks.add(seal.below());
    askers
        .computeIfAbsent(seal.below(), _ -> new TreeMap<>())
        .computeIfAbsent(modelShard.shard, _ -> new TreeMap<>(ModelVote.ByName.INSTANCE))
        .put(seal.asker(), true);
    if (modelShard.owns(PeerShard.DEANS_SLOT)) {
      advised.add(seal.asker());
    }
  }

  void heard(PeerShard.Settled news) {
    settled.raise(news.slots(), news.below());
  }

  Collection<Long> marks() {
    return marks;
  }

  long sealedBelow(int slot) {
    return sealed.at(slot);
  }

  void seal(SlotRange slots, long below) {
    sealed.raise(slots, below);
  }

  boolean othersAreSettledPast(AttemptId attemptId, SplitLineage splitLineage) {
    return settled.leastOutside(splitLineage.slots) > attemptId.stamp();
  }

  /** Offers to ask and to answer, given the oldest stamp that is undecided in some slots. */
  void offer(Actions actions, SplitLineage splitLineage, Function<SlotRange, Long> oldestStamp) {
    if (!marks.isEmpty() && splitLineage.modelRoutes.newest().ranges().size() > 1) {
      actions.mishap("ask for a seal", context -> askForSeal(splitLineage, false, context));
    }
    if (!advised.isEmpty()) {
      offerAdvice(actions, splitLineage, oldestStamp);
    }
    for (long below : actions.among(Long.class, askers.keySet())) {
      for (ModelShard modelShard : splitLineage.owners()) {
        for (SlotRange slotRange : modelShard.spans) {
          var waiting = askers.get(below).get(modelShard.shard);
          if (waiting != null && below <= oldestStamp.apply(slotRange)) {
            offerAnswers(actions, splitLineage, new PeerShard.Settled(slotRange, below), waiting);
          }
        }
      }
    }
  }

  void offerToCanvass(Actions actions, SplitLineage splitLineage) {
    if (!marks.isEmpty() && splitLineage.modelRoutes.newest().ranges().size() > 1) {
      actions.mishap("canvass", context -> askForSeal(splitLineage, true, context));
    }
  }

  /** The dean may pass on what it has heard of all the other slots, if it is true of its own. */
  private void offerAdvice(
      Actions actions, SplitLineage splitLineage, Function<SlotRange, Long> oldestStamp) {
    for (long below : actions.among(Long.class, marks)) {
      if (below <= settled.leastOutside(splitLineage.slots)
          && below <= oldestStamp.apply(splitLineage.slots)) {
        var advice = new PeerShard.Settled(SlotRange.ALL, below);
        for (Ref<PeerShard.Message> asker : advised) {
          actions.mishap(
              "advise " + asker + " " + advice,
              context -> {
                seal(splitLineage.slots, below);
                splitLineage.send(asker, advice, context);
              });
        }
      }
    }
  }

  private void offerAnswers(
      Actions actions,
      SplitLineage splitLineage,
      PeerShard.Settled answer,
      SortedMap<Ref<PeerShard.Message>, Boolean> waiting) {
    waiting.forEach(
        (asker, owed) ->
            FairnessActions.willIf(
                owed,
                actions,
                "tell " + asker + " " + answer,
                context -> {
                  seal(answer.slots(), answer.below());
                  waiting.put(asker, false);
                  splitLineage.send(asker, answer, context);
                }));
  }

  /** A shard asks about the last slot of any range but its own. */
  private void askForSeal(SplitLineage splitLineage, boolean canvasses, ModelContext context) {
    ModelShard modelShard = splitLineage.anyOwner(context);
    List<Integer> slots =
        splitLineage.modelRoutes.newest().ranges().stream()
            .map(ShardMap.Range::last)
            .filter(slot -> !modelShard.owns(slot))
            .toList();
    int slot = context.choose(slots);
    long below = context.choose(List.copyOf(marks));
    Ref<PeerShard.Message> asker = splitLineage.modelRoutes.replica(modelShard.shard, context);
    PeerShard.Message seal =
        canvasses
            ? new PeerShard.QueryDecidedRange(below, slot, asker)
            : new PeerShard.Seal(below, slot, asker);
    splitLineage.send(splitLineage.modelRoutes.anyOwner(List.of(slot), context), seal, context);
  }
}
