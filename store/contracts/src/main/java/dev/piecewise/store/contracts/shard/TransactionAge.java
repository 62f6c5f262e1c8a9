package dev.piecewise.store.contracts.shard;

/**
 * A transaction's place in the queues, which all its attempts share: the older goes first. Only
 * speed and fairness rest on it, so clocks may be wrong and ages may be equal.
 *
 * @param bornMillis the coordinator's clock, set forward by each {@link Shard.ClockHint} that was
 *     ahead of it
 * @param tieBreak best if it differs between transactions that begin in the same millisecond
 */
public record TransactionAge(long bornMillis, long tieBreak) implements Comparable<TransactionAge> {
  /** Births that differ by no more than this are not worth a {@link Shard.ClockHint}. */
  public static final long TOLERANCE_MILLIS = 100;

  /** The older is the lesser. */
  @Override
  public int compareTo(TransactionAge other) {
    int byBirth = Long.compare(bornMillis, other.bornMillis);
    return byBirth != 0 ? byBirth : Long.compare(tieBreak, other.tieBreak);
  }
}
