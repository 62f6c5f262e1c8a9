package dev.piecewise.store.server.frontend;

/**
 * Limits how many requests the sockets of one event loop refuse in a second. Clients that resend at
 * once would otherwise take the whole thread. A socket that is over the budget is not read for a
 * while.
 */
final class RefusalBudget {
  /** A refusal takes about a tenth of this. */
  private static final long NANOS_PER_REFUSAL = 25_000;

  private static final long MOST_OWED_NANOS = 200_000_000;

  /** A socket waits for its own refusals, and for those of at most so many like it. */
  private static final long MOST_SHARERS = 16;

  private long spentUntilNanos = System.nanoTime();

  /** Returns how long the socket that made these refusals has to wait, in nanoseconds. */
  long spend(int refusals) {
    long nowNanos = System.nanoTime();
    long owedNanos =
        Math.clamp(spentUntilNanos - nowNanos, 0, MOST_OWED_NANOS) + refusals * NANOS_PER_REFUSAL;
    spentUntilNanos = nowNanos + owedNanos;
    return Math.min(owedNanos, MOST_SHARERS * refusals * NANOS_PER_REFUSAL);
  }
}
