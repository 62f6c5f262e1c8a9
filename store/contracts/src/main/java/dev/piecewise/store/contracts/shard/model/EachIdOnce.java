package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.shard.Outcome;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Of the attempts that claim an id with a deadline, at most one commits, however late the others
 * come and whatever has been forgotten. It must watch all the shards.
 */
public final class EachIdOnce implements Monitor {
  private final Map<Attempt, Shard.Prepare> claims = new HashMap<>();
  private final Map<Attempt, Set<Integer>> yesSlots = new HashMap<>();
  private final Map<Bytes, Attempt> winners = new HashMap<>();

  @Override
  public void observe(Event event) {
    switch (event) {
      case Event.Delivered(var _, Shard.Prepare prepare) when hasDeadline(prepare) ->
          claims.put(prepare.attempt(), prepare);
      case Event.Sent(var _, Shard.Voted(var attempt, int slot, Vote.Yes _), var _) ->
          saidYes(attempt, slot);
      case Event.Sent(var _, Fellow.Resolved(var attempt, int slot, var stance), var _)
          when stance == Fellow.Stance.YES ->
          saidYes(attempt, slot);
      default -> {}
    }
  }

  private void saidYes(Attempt attempt, int slot) {
    yesSlots.computeIfAbsent(attempt, _ -> new HashSet<>()).add(slot);
    Shard.Prepare claim = claims.get(attempt);
    if (claim != null && yesSlots.get(attempt).containsAll(claim.slots())) {
      Attempt winner = winners.computeIfAbsent(claim.part().claim().get().id(), _ -> attempt);
      Require.that(winner.equals(attempt), "an id takes effect at most once");
    }
  }

  private static boolean hasDeadline(Shard.Prepare prepare) {
    return prepare
        .part()
        .claim()
        .filter(claim -> claim.outcome().untilMillis() != Outcome.NO_DEADLINE)
        .isPresent();
  }
}
