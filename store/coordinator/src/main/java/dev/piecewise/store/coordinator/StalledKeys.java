package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import java.util.HashMap;
import java.util.Map;

/**
 * The keys of the open requests that are overdue. One of them may be held by a transaction that is
 * in doubt, and then each further request for it would keep its permits for as long as it can.
 */
final class StalledKeys {
  private final Map<Bytes, Integer> uses = new HashMap<>();

  /** May be repeated. */
  void add(OpenRequest overdue) {
    if (!overdue.hasStalled) {
      overdue.hasStalled = true;
      for (Op op : overdue.ops()) {
        uses.merge(op.key(), 1, Integer::sum);
      }
    }
  }

  /** One that has had its votes in time shows that its keys are free, as after a failover. */
  void remove(OpenRequest ended) {
    if (ended.hasStalled) {
      for (Op op : ended.ops()) {
        uses.computeIfPresent(op.key(), (_, count) -> count == 1 ? null : count - 1);
      }
    } else if (ended.hasHadAVote && !isEmpty()) {
      ended.ops().forEach(op -> uses.remove(op.key()));
    }
  }

  boolean isEmpty() {
    return uses.isEmpty();
  }

  boolean areNotNeededBy(OpenRequest open) {
    return isEmpty() || open.ops().stream().noneMatch(op -> uses.containsKey(op.key()));
  }
}
