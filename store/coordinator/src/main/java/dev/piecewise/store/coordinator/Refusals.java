package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Ref;
import java.util.HashMap;
import java.util.Map;

/**
 * Who is being refused, and after how long. A connection replies in order, so once a client is
 * refused in one queue, waiting in another would only hold up the news.
 *
 * <p>The wait paces clients that resend whatever is refused. It grows with the refusals for each
 * request that is let in, so that refusing never becomes the main work.
 */
final class Refusals {
  private static final int LONGEST_HOLD_TICKS = 50;

  /** The counts lose one part in so many with each tick. */
  private static final int FADING = 16;

  private final Settings.Door door;

  /** For how many more ticks each client counts as asking for too much. */
  private final Map<Ref<?>, Integer> greedy = new HashMap<>();

  private int refused;
  private int admitted;

  Refusals(Settings.Door door) {
    this.door = door;
  }

  boolean needTicks() {
    return !greedy.isEmpty();
  }

  boolean isGreedy(Ref<?> client) {
    return greedy.containsKey(client);
  }

  int holdTicks() {
    return Math.clamp(refused / (2 * admitted + FADING), door.holdTicks(), LONGEST_HOLD_TICKS);
  }

  void refused(Ref<?> client, int requests) {
    if (door.adapts()) {
      refused += requests;
      greedy.put(client, holdTicks() + door.periodTicks());
    }
  }

  void admitted() {
    admitted += refused > 0 ? 1 : 0;
  }

  void tick() {
    if (greedy.isEmpty()) {
      return;
    }
    greedy.replaceAll((_, ticks) -> ticks - 1);
    greedy.values().removeIf(ticks -> ticks == 0);
    refused = greedy.isEmpty() ? 0 : refused - refused / FADING;
    admitted = greedy.isEmpty() ? 0 : admitted - admitted / FADING;
  }
}
