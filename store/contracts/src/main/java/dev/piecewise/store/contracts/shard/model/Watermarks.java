package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.shard.SlotMarks;
import dev.piecewise.store.contracts.shard.Span;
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
final class Watermarks {
  /** The watermarks that a shard might name: just above a stamp, or what a fellow asked for. */
  private final SortedSet<Long> marks = new TreeSet<>();

  /** For each watermark, what each member was asked by whom, and whether it owes an answer. */
  private final SortedMap<Long, SortedMap<Integer, SortedMap<Ref<Fellow.Message>, Boolean>>>
      askers = new TreeMap<>();

  /** Those of the askers who asked the dean. */
  private final SortedSet<Ref<Fellow.Message>> advised = new TreeSet<>(Ballot.ByName.INSTANCE);

  private final SlotMarks settled = new SlotMarks();
  private final SlotMarks sealed = new SlotMarks();

  void resume(Past past) {
    marks.addAll(List.of(past.marks().sealedBelow(), past.marks().votedBelow()));
    marks.add(past.marks().forgottenBelow());
    marks.addAll(past.marks().noted());
    marks.remove(0L);
    sealed.raise(past.slots(), past.marks().sealedBelow());
    settled.raise(Span.ALL, past.marks().forgottenBelow());
  }

  void saw(Attempt attempt) {
    saw(attempt.stamp() + 1);
  }

  void saw(long mark) {
    marks.add(mark);
  }

  void asked(Member member, Fellow.Seal seal) {
    marks.add(seal.below());
    askers
        .computeIfAbsent(seal.below(), _ -> new TreeMap<>())
        .computeIfAbsent(member.shard, _ -> new TreeMap<>(Ballot.ByName.INSTANCE))
        .put(seal.asker(), true);
    if (member.owns(Fellow.DEANS_SLOT)) {
      advised.add(seal.asker());
    }
  }

  void heard(Fellow.Settled news) {
    settled.raise(news.slots(), news.below());
  }

  Collection<Long> marks() {
    return marks;
  }

  long sealedBelow(int slot) {
    return sealed.at(slot);
  }

  void seal(Span slots, long below) {
    sealed.raise(slots, below);
  }

  boolean othersAreSettledPast(Attempt attempt, Lineage lineage) {
    return settled.leastOutside(lineage.slots) > attempt.stamp();
  }

  /** Offers to ask and to answer, given the oldest stamp that is undecided in some slots. */
  void offer(Actions actions, Lineage lineage, Function<Span, Long> oldestStamp) {
    if (!marks.isEmpty() && lineage.atlas.newest().ranges().size() > 1) {
      actions.mishap("ask for a seal", context -> askForSeal(lineage, false, context));
    }
    if (!advised.isEmpty()) {
      offerAdvice(actions, lineage, oldestStamp);
    }
    for (long below : actions.among(Long.class, askers.keySet())) {
      for (Member member : lineage.owners()) {
        for (Span span : member.spans) {
          var waiting = askers.get(below).get(member.shard);
          if (waiting != null && below <= oldestStamp.apply(span)) {
            offerAnswers(actions, lineage, new Fellow.Settled(span, below), waiting);
          }
        }
      }
    }
  }

  void offerToCanvass(Actions actions, Lineage lineage) {
    if (!marks.isEmpty() && lineage.atlas.newest().ranges().size() > 1) {
      actions.mishap("canvass", context -> askForSeal(lineage, true, context));
    }
  }

  /** The dean may pass on what it has heard of all the other slots, if it is true of its own. */
  private void offerAdvice(Actions actions, Lineage lineage, Function<Span, Long> oldestStamp) {
    for (long below : actions.among(Long.class, marks)) {
      if (below <= settled.leastOutside(lineage.slots)
          && below <= oldestStamp.apply(lineage.slots)) {
        var advice = new Fellow.Settled(Span.ALL, below);
        for (Ref<Fellow.Message> asker : advised) {
          actions.mishap(
              "advise " + asker + " " + advice,
              context -> {
                seal(lineage.slots, below);
                lineage.send(asker, advice, context);
              });
        }
      }
    }
  }

  private void offerAnswers(
      Actions actions,
      Lineage lineage,
      Fellow.Settled answer,
      SortedMap<Ref<Fellow.Message>, Boolean> waiting) {
    waiting.forEach(
        (asker, owed) ->
            Steps.willIf(
                owed,
                actions,
                "tell " + asker + " " + answer,
                context -> {
                  seal(answer.slots(), answer.below());
                  waiting.put(asker, false);
                  lineage.send(asker, answer, context);
                }));
  }

  /** A shard asks about the last slot of any range but its own. */
  private void askForSeal(Lineage lineage, boolean canvasses, ModelContext context) {
    Member member = lineage.anyOwner(context);
    List<Integer> slots =
        lineage.atlas.newest().ranges().stream()
            .map(ShardMap.Range::last)
            .filter(slot -> !member.owns(slot))
            .toList();
    int slot = context.choose(slots);
    long below = context.choose(List.copyOf(marks));
    Ref<Fellow.Message> asker = lineage.atlas.replica(member.shard, context);
    Fellow.Message seal =
        canvasses ? new Fellow.Canvass(below, slot, asker) : new Fellow.Seal(below, slot, asker);
    lineage.send(lineage.atlas.anyOwner(slot, context), seal, context);
  }
}
