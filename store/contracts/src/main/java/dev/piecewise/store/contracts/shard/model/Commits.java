package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.checker.Event;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.shard.Part;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Tells a monitor of all the shards which attempts anyone could know to have committed. */
final class Commits {
  private final Map<Attempt, Set<Shard.Prepare>> prepares = new HashMap<>();
  private final Map<Attempt, Set<Integer>> yesSlots = new HashMap<>();

  void observe(Event event) {
    switch (event) {
      case Event.Delivered(var _, Shard.Prepare prepare) ->
          prepares.computeIfAbsent(prepare.attempt(), _ -> new HashSet<>()).add(prepare);
      case Event.Sent(var _, Shard.Voted(var attempt, int slot, Vote.Yes _), var _) ->
          saidYes(attempt, slot);
      case Event.Sent(var _, Fellow.Resolved(var attempt, int slot, var stance), var _)
          when stance == Fellow.Stance.YES ->
          saidYes(attempt, slot);
      default -> {}
    }
  }

  /** Every part of every such attempt, in no order. */
  List<Part> parts() {
    return prepares.values().stream()
        .flatMap(Set::stream)
        .filter(it -> yesSlots.getOrDefault(it.attempt(), Set.of()).containsAll(it.slots()))
        .map(Shard.Prepare::part)
        .toList();
  }

  private void saidYes(Attempt attempt, int slot) {
    if (prepares.containsKey(attempt)) {
      yesSlots.computeIfAbsent(attempt, _ -> new HashSet<>()).add(slot);
    }
  }
}
