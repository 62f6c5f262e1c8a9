package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.SlotRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** What a modelled lineage has been asked, and has heard, about slots that are clear. */
final class ModelDecidedRanges {
  /** By the stamp below which they were asked about. */
  private final SortedMap<Long, SortedSet<Ref<PeerShard.Message>>> askers = new TreeMap<>();

  private final Set<PeerShard.DecidedRange> heard = new HashSet<>();

  void asked(PeerShard.QueryDecidedRange queryDecidedRange) {
    askers
        .computeIfAbsent(queryDecidedRange.below(), _ -> new TreeSet<>(ModelVote.ByName.INSTANCE))
        .add(queryDecidedRange.asker());
  }

  void heard(PeerShard.DecidedRange news) {
    heard.add(news);
  }

  boolean isClear(AttemptId attemptId, int slot) {
    return heard.stream().anyMatch(it -> it.covers(attemptId, slot));
  }

  /** Offers to answer, given the parts that are undecided. */
  void offer(
      Actions actions,
      SplitLineage splitLineage,
      ModelWatermarks modelWatermarks,
      Collection<SubtransactionId> held) {
    for (long below : actions.among(Long.class, askers.keySet())) {
      for (Ref<PeerShard.Message> asker : askers.get(below)) {
        for (ModelShard modelShard : splitLineage.owners()) {
          for (SlotRange slotRange : modelShard.spans) {
            actions.mishap(
                "tell " + asker + " that " + slotRange + " is clear below " + below,
                context -> {
                  PeerShard.DecidedRange news =
                      anyTrue(slotRange, below, modelWatermarks, held, context);
                  modelWatermarks.seal(slotRange, below);
                  splitLineage.send(asker, news, context);
                });
          }
        }
      }
    }
  }

  private static PeerShard.DecidedRange anyTrue(
      SlotRange slotRange,
      long below,
      ModelWatermarks modelWatermarks,
      Collection<SubtransactionId> held,
      ModelContext it) {
    List<Long> starts = new ArrayList<>(modelWatermarks.marks());
    starts.addFirst(0L);
    starts.removeIf(
        from ->
            held.stream()
                .anyMatch(
                    part ->
                        new PeerShard.DecidedRange(slotRange, from, below)
                            .covers(part.attempt(), part.slot())));
    return new PeerShard.DecidedRange(slotRange, it.choose(starts), below);
  }
}
