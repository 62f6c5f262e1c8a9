package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.checker.Event;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Tells a monitor of all the shards which attempts anyone could know to have committed. */
final class CommitObserver {
  private final Map<AttemptId, Set<Shard.Prepare>> prepares = new HashMap<>();
  private final Map<AttemptId, Set<Integer>> yesSlots = new HashMap<>();

  void observe(Event event) {
    switch (event) {
      case Event.Delivered(var _, Shard.Prepare prepare) ->
          prepares.computeIfAbsent(prepare.attempt(), _ -> new HashSet<>()).add(prepare);
      case Event.Sent(var _, Shard.Voted(var attemptId, int slot, Vote.Yes _, _), var _) ->
          saidYes(attemptId, slot);
      case Event.Sent(var _, PeerShard.VoteReport(var attemptId, int slot, var voteKind, _), var _)
          when voteKind == PeerShard.VoteKind.YES ->
          saidYes(attemptId, slot);
      default -> {}
    }
  }

  /** Every part of every such attempt, in no order. */
  List<Subtransaction> parts() {
    return prepares.values().stream()
        .flatMap(Set::stream)
        .filter(it -> yesSlots.getOrDefault(it.attempt(), Set.of()).containsAll(it.slots()))
        .map(Shard.Prepare::part)
        .toList();
  }

  private void saidYes(AttemptId attemptId, int slot) {
    if (prepares.containsKey(attemptId)) {
      yesSlots.computeIfAbsent(attemptId, _ -> new HashSet<>()).add(slot);
    }
  }
}
