package dev.piecewise.store.coordinator;

/**
 * Guesses whether clients are resending. A copy that looks its id up first costs about a tenth of
 * one that goes straight for its keys, and an original that does so costs a tenth more. Nothing in
 * a request tells which it is, so all look while copies are frequent, or are about to be.
 */
final class Copies {
  /** A client resends after 100 ms. */
  static final int NEARLY_RESENT_TICKS = 7;

  /** Looking pays if one request in so many is a copy. */
  private static final int WORTH_OF_A_HIT = 16;

  private static final int MOST_CREDIT = 8 * WORTH_OF_A_HIT;

  private int credit;

  /** Whether the next request should look first. */
  boolean spend() {
    credit = Math.max(0, credit - 1);
    return credit > 0;
  }

  void expect() {
    credit = Math.min(MOST_CREDIT, credit + WORTH_OF_A_HIT);
  }
}
