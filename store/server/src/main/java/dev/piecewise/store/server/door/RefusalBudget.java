package dev.piecewise.store.server.door;

/**
 * Limits how many requests the sockets of one event loop refuse in a second. Clients that resend at
 * once would otherwise take the whole thread. A socket that is over the budget is not read for a
 * while.
 */
final class RefusalBudget {
  /** A refusal takes about a tenth of this. */
  private static final long NANOS_PER_REFUSAL = 25_000;

  private long spentUntilNanos = System.nanoTime();

  /** Returns how long the socket that made these refusals has to wait, in nanoseconds. */
  long spend(int refusals) {
    long nowNanos = System.nanoTime();
    long owedNanos = Math.max(0, spentUntilNanos - nowNanos) + refusals * NANOS_PER_REFUSAL;
    spentUntilNanos = nowNanos + owedNanos;
    return owedNanos;
  }
}
