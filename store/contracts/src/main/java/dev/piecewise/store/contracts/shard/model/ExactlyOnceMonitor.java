package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.shard.Subtransaction;
import java.util.List;
import java.util.Set;

/**
 * Of the attempts that claim an id, at most one commits, however late the others come and whatever
 * has been forgotten.
 */
public final class ExactlyOnceMonitor implements Monitor {
  private final CommitObserver commitObserver = new CommitObserver();

  @Override
  public void observe(Event event) {
    commitObserver.observe(event);
    if (event instanceof Event.Sent) {
      List<Bytes> ids =
          commitObserver.parts().stream()
              .flatMap(subtransaction -> subtransaction.claim().stream())
              .map(Subtransaction.IdClaim::id)
              .toList();
      Require.that(Set.copyOf(ids).size() == ids.size(), "an id takes effect at most once");
    }
  }
}
