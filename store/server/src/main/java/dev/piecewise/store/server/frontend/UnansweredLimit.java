package dev.piecewise.store.server.frontend;

import java.util.function.IntSupplier;

/**
 * How many unanswered requests a socket keeps before it refuses more. There is no limit until the
 * coordinator sheds this client's load. Once that stops, the limit grows with the replies, and ends
 * only when the client has stayed within it for a second. Ending it any sooner would let in all
 * that the client is resending.
 */
final class UnansweredLimit {
  private static final int NONE = Integer.MAX_VALUE;
  private static final long CALM_NANOS = 1_000_000_000;
  private static final double GROWTH_PER_REPLY = 0.25;

  private final IntSupplier coordinatorsAdvice;
  private double limit = NONE;
  private long neededAtNanos;

  UnansweredLimit(IntSupplier coordinatorsAdvice) {
    this.coordinatorsAdvice = coordinatorsAdvice;
  }

  int current() {
    int advice = coordinatorsAdvice.getAsInt();
    if (advice != NONE) {
      limit = advice;
      neededAtNanos = System.nanoTime();
    } else if (limit < NONE && System.nanoTime() - neededAtNanos > CALM_NANOS) {
      limit = NONE;
    }
    return (int) limit;
  }

  void exceeded() {
    neededAtNanos = System.nanoTime();
  }

  void replied() {
    limit = Math.min(NONE, limit + GROWTH_PER_REPLY);
  }
}
