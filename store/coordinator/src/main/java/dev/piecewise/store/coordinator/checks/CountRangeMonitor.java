package dev.piecewise.store.coordinator.checks;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Shard;
import java.util.HashMap;
import java.util.Map;

/**
 * Each shard's count begins at the slot that it was asked about. Only a table that has gone back in
 * time can break that. A coordinator cannot tell whether one has, so it just refuses the count,
 * which would hide a wrong span from a check.
 */
public final class CountRangeMonitor implements Monitor {
  private final Map<AttemptId, Integer> asked = new HashMap<>();

  @Override
  public void observe(Event event) {
    if (event instanceof Event.Sent(_, Shard.Count count, _)) {
      asked.put(count.attempt(), count.slot());
    } else if (event instanceof Event.Delivered(_, Shard.Counted counted)) {
      Require.that(
          counted.slots().first() == asked.get(counted.attempt()), "shards are never joined");
    }
  }
}
