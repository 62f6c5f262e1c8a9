package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Require;

/**
 * How many requests may await an answer. Each answer moves the limit a little: up if it was prompt
 * and the room was wanted, and down if it was late. So the limit doubles in two round trips, a
 * stall halves it once, and it is never far above its use. A backlog then stays in the {@link
 * AdmissionQueue}, where it holds no keys and delays no vote.
 */
final class ConcurrencyLimit {
  /** The limit is kept in such parts of a request. */
  private static final int PARTS = 64;

  /** Half a request's time. Where all answers are slow, the target would grow beyond it. */
  private static final int MOST_ACCEPTABLE_MILLIS = 750;

  private final int least;
  private int limitParts;
  private int inUse;

  ConcurrencyLimit(int least, int first) {
    this.least = least;
    limitParts = PARTS * first;
  }

  boolean hasRoom() {
    return PARTS * inUse < limitParts;
  }

  boolean isIdle() {
    return inUse == 0;
  }

  boolean isNearLeast() {
    return 2 * limitParts < 3 * PARTS * least;
  }

  int value() {
    return limitParts / PARTS;
  }

  void acquire() {
    inUse++;
  }

  void release() {
    Require.that(inUse > 0, "a permit is released once");
    inUse--;
  }

  void answered(int millis, int targetMillis) {
    // A low limit accepts more delay than a high one. With one target for all, whichever
    // coordinator saw a millisecond less would take the others' shares.
    int doublings = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(value());
    int acceptable =
        Math.min(MOST_ACCEPTABLE_MILLIS, 1 + targetMillis * Math.max(6, 16 - doublings) / 10);
    int step = Math.clamp(PARTS * (acceptable - millis) / acceptable, -PARTS / 2, PARTS / 2);
    if (step > 0 && 2 * PARTS * inUse < limitParts) {
      step = 4 * PARTS * inUse < limitParts ? -PARTS / 8 : 0;
    }
    limitParts = Math.max(PARTS * least, limitParts + step);
  }
}
