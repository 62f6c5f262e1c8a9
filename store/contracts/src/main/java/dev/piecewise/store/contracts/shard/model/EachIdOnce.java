package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.shard.Outcome;
import dev.piecewise.store.contracts.shard.Part;
import java.util.List;
import java.util.Set;

/**
 * Of the attempts that claim an id with a deadline, at most one commits, however late the others
 * come and whatever has been forgotten.
 */
public final class EachIdOnce implements Monitor {
  private final Commits commits = new Commits();

  @Override
  public void observe(Event event) {
    commits.observe(event);
    if (event instanceof Event.Sent) {
      List<Bytes> ids =
          commits.parts().stream()
              .flatMap(part -> part.claim().stream())
              .filter(claim -> !claim.renews())
              .filter(claim -> claim.outcome().untilMillis() != Outcome.NO_DEADLINE)
              .map(Part.Claim::id)
              .toList();
      Require.that(Set.copyOf(ids).size() == ids.size(), "an id takes effect at most once");
    }
  }
}
