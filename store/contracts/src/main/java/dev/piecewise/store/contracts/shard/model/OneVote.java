package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.shard.Fellow.Stance;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Whoever asks about a part, and whichever replica answers, the vote is the same. So no two nodes
 * decide an attempt differently.
 */
public final class OneVote implements Monitor {
  private final Set<Attempt> reads = new HashSet<>();
  private final Map<PartName, Stance> stances = new HashMap<>();
  private final Map<PartName, Vote> votes = new HashMap<>();

  @Override
  public void observe(Event event) {
    switch (event) {
      case Event.Delivered(var _, Shard.Read read) -> reads.add(read.attempt());
      case Event.Delivered(var _, Shard.Expire(var lookup)) -> reads.add(lookup.attempt());
      case Event.Sent(var _, Shard.Voted(var attempt, int slot, var vote), var _)
          when !reads.contains(attempt) -> {
        said(stances, new PartName(attempt, slot), Stance.of(vote));
        if (!(vote instanceof Vote.Refused)) {
          said(votes, new PartName(attempt, slot), vote);
        }
      }
      case Event.Sent(var _, Fellow.Resolved(var attempt, int slot, var stance), var _) ->
          said(stances, new PartName(attempt, slot), stance);
      default -> {}
    }
  }

  private static <T> void said(Map<PartName, T> record, PartName part, T word) {
    Require.that(word.equals(record.computeIfAbsent(part, _ -> word)), "a vote never changes");
  }
}
