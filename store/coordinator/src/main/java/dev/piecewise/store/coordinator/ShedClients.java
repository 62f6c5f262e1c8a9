package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Ref;
import java.util.HashMap;
import java.util.Map;

/**
 * The clients whose load is being shed. That holds in every {@link AdmissionQueue} at once: replies
 * keep their order, so a request that waited in one would hold up the refusals from another.
 */
final class ShedClients {
  private final int calmTicks;
  private final Map<Ref<?>, Integer> ticksLeft = new HashMap<>();

  ShedClients(int calmTicks) {
    this.calmTicks = calmTicks;
  }

  boolean isEmpty() {
    return ticksLeft.isEmpty();
  }

  int size() {
    return ticksLeft.size();
  }

  boolean include(Ref<?> client) {
    return ticksLeft.containsKey(client);
  }

  /** A client stays until so many ticks have passed without another call. */
  void add(Ref<?> client) {
    if (calmTicks > 0) {
      ticksLeft.put(client, calmTicks);
    }
  }

  void tick() {
    ticksLeft.replaceAll((_, ticks) -> ticks - 1);
    ticksLeft.values().removeIf(ticks -> ticks == 0);
  }
}
