package dev.piecewise.store.coordinator;

/**
 * How many requests may await an answer. Each answer moves it a little: out if it was prompt and
 * the room was wanted, in if it was late. So it doubles in a round trip, a stall costs it one step
 * back, and it is never much wider than its use. A backlog then stays at the gate, where it holds
 * no keys and delays no vote.
 */
final class Window {
  /** The limit is kept in such parts of a request. */
  private static final int PARTS = 64;

  private final int least;
  private int limitParts;
  private int inUse;

  Window(int least, int first) {
    this.least = least;
    limitParts = PARTS * first;
  }

  boolean hasRoom() {
    return PARTS * inUse < limitParts;
  }

  boolean isIdle() {
    return inUse == 0;
  }

  boolean isNarrow() {
    return 2 * limitParts < 3 * PARTS * least;
  }

  int limit() {
    return limitParts / PARTS;
  }

  void take() {
    inUse++;
  }

  void giveBack() {
    inUse--;
  }

  void answered(int millis, int targetMillis) {
    // A narrow window puts up with more delay than a wide one. With one target for all, whichever
    // coordinator saw a millisecond less would take the others' shares.
    int doublings = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(limit());
    int bearable = 1 + targetMillis * Math.max(6, 16 - doublings) / 10;
    int step = Math.clamp(PARTS * (bearable - millis) / bearable, -PARTS / 2, PARTS / 2);
    if (step > 0 && 2 * PARTS * inUse < limitParts) {
      step = 4 * PARTS * inUse < limitParts ? -PARTS / 8 : 0;
    }
    limitParts = Math.max(PARTS * least, limitParts + step);
  }
}
