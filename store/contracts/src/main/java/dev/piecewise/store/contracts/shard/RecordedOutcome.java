package dev.piecewise.store.contracts.shard;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.TransactionIds;

/**
 * What is on record for a client's id.
 *
 * @param fingerprint tells this transaction from another that reuses the id
 * @param untilMillis the deadline of the request that claimed the id, or {@link #NO_DEADLINE}
 * @param declinedAt the operation that was false, or {@link #COMMITTED}, or {@link #UNCERTAIN}
 */
public record RecordedOutcome(Bytes fingerprint, long untilMillis, int declinedAt) {
  public static final long NO_DEADLINE = TransactionIds.NO_DEADLINE;
  public static final int COMMITTED = -1;

  /** A forced recovery may have left it applied in part. This holds whatever the fingerprint. */
  public static final int UNCERTAIN = -2;

  public static RecordedOutcome uncertain() {
    return new RecordedOutcome(Bytes.EMPTY, NO_DEADLINE, UNCERTAIN);
  }

  public boolean isUncertain() {
    return declinedAt == UNCERTAIN;
  }

  public RecordedOutcome until(long deadlineMillis) {
    return new RecordedOutcome(fingerprint, deadlineMillis, declinedAt);
  }
}
