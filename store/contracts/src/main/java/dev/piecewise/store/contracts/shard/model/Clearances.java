package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.shard.Span;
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
final class Clearances {
  /** By the stamp below which they were asked about. */
  private final SortedMap<Long, SortedSet<Ref<Fellow.Message>>> askers = new TreeMap<>();

  private final Set<Fellow.Clear> heard = new HashSet<>();

  void asked(Fellow.Canvass canvass) {
    askers
        .computeIfAbsent(canvass.below(), _ -> new TreeSet<>(Ballot.ByName.INSTANCE))
        .add(canvass.asker());
  }

  void heard(Fellow.Clear news) {
    heard.add(news);
  }

  boolean isClear(Attempt attempt, int slot) {
    return heard.stream().anyMatch(it -> it.covers(attempt, slot));
  }

  /** Offers to answer, given the parts that are undecided. */
  void offer(Actions actions, Lineage lineage, Watermarks watermarks, Collection<PartName> held) {
    for (long below : actions.among(Long.class, askers.keySet())) {
      for (Ref<Fellow.Message> asker : askers.get(below)) {
        for (Member member : lineage.owners()) {
          for (Span span : member.spans) {
            actions.mishap(
                "tell " + asker + " that " + span + " is clear below " + below,
                context -> {
                  Fellow.Clear news = anyTrue(span, below, watermarks, held, context);
                  watermarks.seal(span, below);
                  lineage.send(asker, news, context);
                });
          }
        }
      }
    }
  }

  private static Fellow.Clear anyTrue(
      Span span, long below, Watermarks watermarks, Collection<PartName> held, ModelContext it) {
    List<Long> starts = new ArrayList<>(watermarks.marks());
    starts.addFirst(0L);
    starts.removeIf(
        from ->
            held.stream()
                .anyMatch(
                    part ->
                        new Fellow.Clear(span, from, below).covers(part.attempt(), part.slot())));
    return new Fellow.Clear(span, it.choose(starts), below);
  }
}
